"""`store.usage`."""

import pyarrow as pa

from hedgerow.client.session import Session
from hedgerow.errors import InvalidInput
from hedgerow.service.tokens import GetUsage, MeasureRefs

_SCHEMA = pa.schema({"name": pa.string(), "bytes": pa.int64()})


def usage(session: Session, by: object) -> pa.Table:
    sizes: dict[str, int] = {}
    if not isinstance(by, str) or by not in ("token", "producer", "ref"):
        raise InvalidInput(f"by must be 'token', 'producer' or 'ref', not {by!r:.80}")
    if by == "ref":
        while page := session.call(MeasureRefs(next(reversed(sizes), ""))):
            sizes |= page
    else:
        sizes = session.call(GetUsage("token" if by == "token" else "producer"))
    table = pa.table([list(sizes), list(sizes.values())], _SCHEMA)
    return table.sort_by([("bytes", "descending"), ("name", "ascending")])
