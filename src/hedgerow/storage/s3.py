"""Objects in an S3 bucket, under `<prefix>/<epoch>/<name>`. It needs the `s3` extra.

The server must make a write durable and visible before it acknowledges it. A listing may lag: that only delays
the collection of garbage.
"""

import asyncio
import os
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager, suppress
from datetime import timedelta
from functools import partial
from pathlib import Path
from statistics import median_low
from time import monotonic
from typing import TYPE_CHECKING, TypeVar

import msgspec
from obstore.exceptions import BaseError, InvalidPathError
from obstore.store import S3Store

from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.storage import s3_calls
from hedgerow.storage.hedging import first_answer
from hedgerow.storage.objects import (
    EPOCH,
    NAME,
    Absent,
    Bytes,
    Damaged,
    Lagging,
    Span,
    epoch_prefix,
    passes,
    prefix_of,
)
from hedgerow.storage.reachability import Reachability, probe
from hedgerow.storage.s3_calls import RawListing
from hedgerow.util.tasks import map_limited

if TYPE_CHECKING:
    from obstore.store import ClientConfig, S3Credential

T = TypeVar("T")

SINGLE_PUT_BYTES = 256 << 20
"""Larger objects go in parts. A crash in mid-upload leaves parts that only a lifecycle rule removes."""

PART_BYTES = 32 << 20
DELETE_BATCH = 1000
RETRY_SECONDS = 10
SILENT_SECONDS = 30.0
"""Any call but an upload fails once the server has sent nothing for this long."""
UPLOAD_SECONDS = {256 << 10: 120.0, 16 << 20: 1200.0, float("inf"): 4 * 3600.0}
"""The time allowed for uploads up to each size. A server is silent throughout one, and obstore reports no progress."""
HEDGE_SECONDS, HEDGE_BYTES_PER_SECOND = 1.0, 4 << 20
"""A read or upload is sent again after what these allow, plus twice the usual time. Its connection may be dead."""
_USUAL_OF = 15
_HEDGES = 1, 4, 16, 64
"""When each further try goes out, in multiples of that wait. Tries close together would all meet the same fault."""
_MARKS = "marks"
_FIRST = "0"
"""The store's names are hex. A foreign key that goes on with "/" or "." sorts before, and would fail the listing."""
_MOST_TRIED_BYTES = 8 << 20
_LEAST_TRIED_BYTES = 10_000
"""More than a packet holds, since a link may drop only full ones."""


class _Credentials(msgspec.Struct, forbid_unknown_fields=True):
    access_key_id: str
    secret_access_key: str


class S3Objects(Lagging):
    def __init__(
        self,
        endpoint: str,
        bucket: str,
        prefix: str,
        region: str,
        credentials: Path,
        ca: Path | None = None,
        proxy: str | None = None,
        refusal: Path | None = None,
    ) -> None:
        """Processes share the file `refusal`. It has the size of the last object that a quota refused."""
        self._refusal = refusal
        options: ClientConfig = {
            "allow_http": endpoint.startswith("http://"),
            "connect_timeout": timedelta(seconds=2),
        }
        if proxy:
            options["proxy_url"] = proxy
        try:
            keys = msgspec.toml.decode(credentials.read_bytes(), type=_Credentials)
            trusted = ca.read_bytes() if ca else b""
            if ca:
                options["root_certificate"] = trusted
        except OSError as error:
            raise InvalidInput(f"cannot read {error.filename}: {error.strerror}") from None
        except ValueError:  # The parser's message could quote the secret.
            raise InvalidInput(
                f'{credentials} must hold access_key_id = "..." and secret_access_key = "..."'
            ) from None
        credential: S3Credential = {
            "access_key_id": keys.access_key_id,
            "secret_access_key": keys.secret_access_key,
            "expires_at": None,
        }
        self._raw = RawListing(
            endpoint,
            bucket,
            prefix,
            region,
            keys.access_key_id,
            keys.secret_access_key,
            trusted,
            proxy,
            SILENT_SECONDS,
        )
        self._label = f"bucket {bucket} at {endpoint}"
        self._reachability = Reachability(self._label, partial(probe, self))
        self._upload_reachability = Reachability(self._label, self._try_upload)
        self._took: defaultdict[float, deque[float]] = defaultdict(lambda: deque([0], _USUAL_OF))
        """The seconds of the last calls, by size. On a slow link, sending each again would only slow it more."""

        def connect(limits: "ClientConfig", disable_bulk_delete: bool = False, retries: int = 5) -> S3Store:
            with _ignoring_environment():
                return S3Store(
                    bucket,
                    prefix=prefix or None,
                    config={
                        "endpoint": endpoint,
                        "region": region,
                        "disable_bulk_delete": disable_bulk_delete,
                    },
                    credential_provider=lambda: credential,
                    client_options=options | limits,
                    retry_config={"max_retries": retries, "retry_timeout": timedelta(seconds=RETRY_SECONDS)},
                )

        usual: ClientConfig = {
            "read_timeout": timedelta(seconds=SILENT_SECONDS),
            "timeout": timedelta(seconds=max(UPLOAD_SECONDS.values())),
        }
        self._store = connect(usual)
        self._one_by_one = connect(usual, disable_bulk_delete=True)
        self._once = connect(usual, retries=0)
        self._uploaders = {
            most: connect({"timeout": timedelta(seconds=seconds)}) for most, seconds in UPLOAD_SECONDS.items()
        }

    async def put(self, name: str, data: Bytes) -> None:
        async with self._writing(len(data)):
            in_parts = len(data) > SINGLE_PUT_BYTES
            store = self._uploaders[_size_class(len(data))]
            upload = partial(store.put_async, _key(name), data, use_multipart=in_parts, chunk_size=PART_BYTES)
            await (
                upload() if in_parts else self._hedged(upload, len(data))
            )  # A loser would leave its parts.

    async def get(self, name: str, span: Span | None = None) -> Bytes:
        async with self._calling(f" to send {name}"):
            try:
                if span is None:
                    data = await self._get_whole(_key(name))
                elif span.length:
                    read = partial(
                        self._store.get_range_async, _key(name), start=span.offset, length=span.length
                    )
                    data = memoryview(await self._hedged(read, span.length))
                else:  # HTTP has no empty range.
                    data = memoryview(b"")
            except FileNotFoundError as error:
                # A missing bucket, or a proxy in front of it, answers 404 too.
                if "<Code>NoSuchKey</Code>" in str(error):
                    raise Absent(f"there is no object {name}") from None
                raise
        if not await passes(name, span, data):
            raise Damaged(f"object {name} is damaged in {self._label}")
        return data

    async def epochs(self) -> list[int]:
        async with self._calling():
            try:
                folders = (await self._store.list_with_delimiter_async())["common_prefixes"]
            except InvalidPathError:
                _, folders = await self._raw.entries()
        return sorted(int(folder, 16) for folder in folders if EPOCH.fullmatch(folder))

    async def names(self, epoch: int) -> list[str]:
        keys = await self._keys(epoch_prefix(epoch))
        return [name for key in keys if NAME.fullmatch(name := key[9:]) and key == _key(name)]

    async def delete(self, names: Sequence[str]) -> None:
        await self._delete([_key(name) for name in names])

    async def marks(self) -> list[str]:
        return [key.removeprefix(f"{_MARKS}/") for key in await self._keys(_MARKS)]

    async def has_mark(self, name: str) -> bool:
        async with self._calling():
            with suppress(FileNotFoundError):
                await self._hedged(partial(self._store.head_async, f"{_MARKS}/{name}"))
                return True
        return False

    async def put_mark(self, name: str) -> None:
        async with self._calling():
            await self._hedged(partial(self._store.put_async, f"{_MARKS}/{name}", b"", use_multipart=False))

    async def delete_marks(self, names: Sequence[str]) -> None:
        await self._delete([f"{_MARKS}/{name}" for name in names])

    async def try_write(self, name: str) -> None:
        """Add a key among the marks, and delete it. A quota refuses only what adds to the bucket.

        It is small. After a refusal, it is as large as what was refused, until that fits.
        """
        refused_bytes = 0
        with suppress(OSError, ValueError):
            refused_bytes = min(int(self._refusal.read_text()), _MOST_TRIED_BYTES) if self._refusal else 0
        size_bytes = max(refused_bytes, _LEAST_TRIED_BYTES)
        key, is_refused = f"{_MARKS}/{name}", False
        try:
            async with self._calling():
                await self._store.put_async(key, bytes(size_bytes), use_multipart=False)
        except Unavailable as error:
            is_refused = _is_quota(error)
            raise
        finally:
            if self._refusal and refused_bytes and not is_refused:  # A slow link must not fail for good.
                with suppress(OSError):
                    self._refusal.unlink()
        await self._delete([key])

    async def is_short_of_room(self) -> bool:
        """Only a put can tell. Its key is not named like a mark, so it says nothing."""
        key = f"{_MARKS}/room"
        try:
            async with self._calling():
                await self._store.put_async(key, bytes(_MOST_TRIED_BYTES), use_multipart=False)
        except Unavailable as error:
            return _is_quota(error) or "insufficient storage" in str(error).lower()
        finally:
            with suppress(Unavailable):
                await self._delete([key])
        return False

    async def _try_upload(self) -> None:
        """A link may carry reads, and yet no upload."""
        async with self._upload_reachability.over_call(), self._calling():
            await self._once.put_async(
                key := f"{_MARKS}/upload", bytes(_LEAST_TRIED_BYTES), use_multipart=False
            )
        await self._delete([key])

    @asynccontextmanager
    async def _writing(self, size_bytes: int) -> AsyncIterator[None]:
        try:
            async with self._upload_reachability.over_call(), self._calling():
                yield
        except Unavailable as error:
            if self._refusal and _is_quota(error):
                with suppress(OSError):
                    self._refusal.write_text(str(size_bytes))
            raise

    async def _get_whole(self, key: str) -> memoryview:
        """The start of the answer tells the size, and so how long the rest may take."""
        begun = [await self._hedged(partial(self._store.get_async, key))]

        async def read() -> memoryview:
            answer = begun.pop() if begun else await self._store.get_async(key)
            return memoryview(await answer.bytes_async())

        try:
            return await self._hedged(read, begun[0].meta["size"])
        except (BaseError, OSError):
            if await s3_calls.is_damaged(self._once, key, _FIRST):
                raise Damaged(f"{self._label} breaks off every read of {key} at the same byte") from None
            raise

    async def _hedged(self, call: Callable[[], Awaitable[T]], size_bytes: int = 0) -> T:
        """Only the first try can fail the call. The others must do no harm if they arrive late."""

        async def timed() -> T:
            """The wait for a hedge must not count, or each would lengthen the next."""
            sent, result = monotonic(), await call()
            took.append(monotonic() - sent)
            return result

        async def hedge(times: int) -> T:
            await asyncio.sleep(began + times * seconds - monotonic())
            try:
                return await timed()
            except FileNotFoundError:  # That is an answer.
                raise
            except (BaseError, OSError) as error:
                raise Unavailable(str(error)) from None

        took, began = self._took[_size_class(size_bytes)], monotonic()
        seconds = HEDGE_SECONDS + size_bytes / HEDGE_BYTES_PER_SECOND + 2 * median_low(took)
        hedges: list[Callable[[], Awaitable[T]]] = [partial(hedge, times) for times in _HEDGES]
        return await first_answer([timed, *hedges], seconds)

    async def _keys(self, folder: str) -> list[str]:
        async with self._calling():
            try:
                pages = self._store.list(folder, offset=f"{folder}/{_FIRST}")
                return [item["path"] async for page in pages for item in page]
            except InvalidPathError:
                return [f"{folder}/{name}" for name in (await self._raw.entries(folder))[0]]

    async def _delete(self, doomed: list[str]) -> None:
        async def delete_one(key: str) -> None:
            with suppress(FileNotFoundError):
                await self._one_by_one.delete_async(key)

        async with self._calling():
            for start in range(0, len(doomed), DELETE_BATCH):
                keys = doomed[start : start + DELETE_BATCH]
                try:
                    await self._once.delete_async(keys)
                except (BaseError, OSError):
                    # Some servers have no call for many keys, and some fail it for a key that is not there.
                    await map_limited(delete_one, keys)

    @asynccontextmanager
    async def _calling(self, what: str = "") -> AsyncIterator[None]:
        try:
            async with self._reachability.over_call():
                yield
        except (BaseError, OSError) as error:
            reason = str(error).partition("\n\nDebug source")[0]
            raise Unavailable(f"{self._label} failed{what}: {reason}") from None


@contextmanager
def _ignoring_environment() -> Iterator[None]:
    """A new client would let these redirect its calls or leave them unsigned, and has no option against that."""
    names = [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]
    hidden = {name: os.environ.pop(name) for name in names}
    try:
        yield
    finally:
        os.environ.update(hidden)


def _is_quota(error: Unavailable) -> bool:
    """Servers differ in the status and the code that they give for it."""
    return "quota" in str(error).lower()


def _size_class(size_bytes: int) -> float:
    return next(most for most in UPLOAD_SECONDS if size_bytes <= most)


def _key(name: str) -> str:
    return f"{prefix_of(name)}/{name}"
