"""A bucket and a disk whose every read can be failed, or preceded by a change."""

import builtins
import errno
import hashlib
import os
from types import SimpleNamespace
from urllib.parse import parse_qsl, quote, unquote

from corpora import write

from hedgerow.client.links import sources
from hedgerow.client.links.sources import Retries


def without_patience(monkeypatch):
    """A read is tried twice, whatever the store's timeout."""
    monkeypatch.setattr(Retries, "timeout", property(lambda _: 0, lambda *_: None), raising=False)


class Bucket:
    """It answers in the place of the connection, with listings of a few keys a page."""

    root, page = "s3://b/c", 3

    def __init__(self, monkeypatch, _folder=None, is_patient=False):
        self.objects, self.before = {}, lambda what: None
        for name, value in {"ENDPOINT_URL_S3": "http://127.0.0.1", "SKIP_SIGNATURE": "true"}.items():
            monkeypatch.setenv(f"AWS_{name}", value)
        if not is_patient:
            without_patience(monkeypatch)
        monkeypatch.setattr(sources.Bucket, "_try", self._try)

    def put(self, files):
        for name, data in files.items():
            self.objects[f"c/{name}"] = data.encode() if isinstance(data, str) else data

    def signs(self, data):
        return {"etag": _tag(data)}

    def _try(self, path, query, headers):
        if status := self.before(unquote(f"{path}?{query}".rstrip("?"))):
            said, body = {}, b"<Error><Code>Fault</Code></Error>"
        elif path.split("/")[1] != "b":
            status, said, body = 404, {}, b"<Error><Code>NoSuchBucket</Code></Error>"
        elif query:
            status, said, body = 200, {}, self._list(dict(parse_qsl(query)))
        else:
            status, said, body = self._get(unquote(path).removeprefix("/b/"), headers["range"])
        return SimpleNamespace(status=status, getheader=said.get), body

    def _get(self, key, wanted):
        if (data := self.objects.get(key)) is None:
            return 404, {}, b"<Code>NoSuchKey</Code>"
        first, last = map(int, wanted.removeprefix("bytes=").split("-"))
        if not (body := data[first : last + 1]):
            return 416, {}, b""
        sent = f"bytes {first}-{first + len(body) - 1}/{len(data)}"
        return 206, {"content-range": sent, **self.signs(data)}, body

    def _list(self, query):
        prefix, entries = query.get("prefix", ""), {}
        for key, data in sorted(self.objects.items()):
            name, slash, _ = key.removeprefix(prefix).partition("/")
            if key.startswith(prefix) and slash and "delimiter" in query:
                entries[f"<CommonPrefixes><Prefix>{quote(prefix + name)}/</Prefix></CommonPrefixes>"] = None
            elif key.startswith(prefix):
                tag = self.signs(data).get("etag", "")
                fields = f"<Key>{quote(key)}</Key><Size>{len(data)}</Size><ETag>{tag}</ETag>"
                entries[f"<Contents>{fields}</Contents>"] = None
        end = int(query.get("continuation-token", 0)) + self.page
        more = f"<NextContinuationToken>{end}</NextContinuationToken>" * (end < len(entries))
        page = "".join([*entries][end - self.page : end])
        return f"<ListBucketResult><EncodingType>url</EncodingType>{page}{more}</ListBucketResult>".encode()


def _tag(data):
    return f'"{hashlib.sha256(data).hexdigest()}"'


class Disk:
    def __init__(self, monkeypatch, folder):
        self.root, self.before = folder / "c", lambda what: None
        without_patience(monkeypatch)
        for module, name in (os, "stat"), (os, "scandir"), (os, "listdir"), (builtins, "open"):
            monkeypatch.setattr(module, name, self._watched(getattr(module, name)))

    def put(self, files):
        """By renames, as rsync does."""
        before, self.before = self.before, lambda what: None
        write(self.root, {f"{name}.new": data for name, data in files.items()})
        for name in files:
            os.replace(self.root / f"{name}.new", self.root / name)
        self.before = before

    def _watched(self, call):
        def watched(path=".", *args, **options):
            if str(path).startswith(f"{self.root}/") and (status := self.before(str(path))):
                code = errno.EACCES if status == 403 else errno.EIO
                raise OSError(code, os.strerror(code))
            return call(path, *args, **options)

        return watched
