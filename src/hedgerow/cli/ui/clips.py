"""A sample's audio, as a browser can play it."""

from hedgerow import InvalidInput, NotFound, Store
from hedgerow.api.column_names import PLACE_COLUMNS
from hedgerow.cli.ui.query import Query
from hedgerow.corpus import cutting, places, trimming
from hedgerow.corpus.cells import cells_of
from hedgerow.corpus.model import BadRow


def playable(store: Store, query: Query) -> bytes:
    """Only the browser knows which codecs it has, so it asks for `wav` once it has failed to play a clip."""
    snapshot = query.snapshot(store)
    placing = set(snapshot.schema.names).intersection([*PLACE_COLUMNS, *places.LENGTH_COLUMNS])
    row = snapshot.get([query.text("id")], ["payload", "id", *placing])
    if (payload := row["payload"][0].as_py()) is None:
        raise NotFound("no payload")
    try:
        audio = trimming.own_audio(payload, cells_of(row.drop_columns("payload"))[0])
        return cutting.as_wav(audio) if query.text("wav") else audio
    except BadRow as error:
        raise InvalidInput(f"{len(payload):,} bytes: {error}") from None
