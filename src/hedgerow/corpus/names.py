"""What column names and file suffixes conventionally mean."""

from __future__ import annotations

import re
from collections.abc import Container, Iterable

from hedgerow.api.limits import PLACE_COLUMNS as PLACE_COLUMNS
from hedgerow.ordering import DURATION_KEY as DURATION_KEY

# In order of preference.
ID_COLUMNS = ("id", "utt_id", "utterance_id", "sample_id", "clip_id", "uttid", "utt", "key")
CLIP_ID_COLUMNS = ("segment_id", "seg_id", "sid")  # also a count within a recording, or a speaker
AUDIO_COLUMNS = (
    *("payload", "audio", "audio_filepath", "file_name", "file_names", "audio_file_name", "wav"),
    *("audio_path", "wav_path", "wav_filename", "audio_file"),
    *("path", "file", "filename", "filepath", "file_path"),
)
TRANSCRIPT_COLUMNS = (
    *("text", "sentence", "transcript", "transcription", "normalized_text", "raw_transcription", "txt"),
)
# Other toolkits' names for a transcript, which hold other things too often to be typed as one.
TEXT_COLUMNS = (*TRANSCRIPT_COLUMNS, "wrd", "words", "raw_text", "src_text", "tgt_text")
SPEAKER_COLUMNS = ("speaker", "speaker_id", "client_id", "spk", "spk_id")
SECONDS_COLUMNS = ("duration", "offset", "start", "end")
PART_COLUMNS = ("start", "duration", "channel")  # which part of its recording a row's audio is
TIME_COLUMNS_KEY = "import/time_columns"  # those that --time-columns named, if any, with a comma between
OWN_KEYS = (DURATION_KEY, TIME_COLUMNS_KEY)
AUDIO_SUFFIXES = (
    *(".wav", ".flac", ".mp3", ".ogg", ".opus", ".oga", ".m4a", ".aac", ".webm", ".wma", ".sph"),
    *(".aif", ".aiff", ".au", ".caf", ".amr"),
)
UNFINISHED = ".export.unfinished"  # a file in the folder of an export, until that is whole

_ABOUT_TEXT = {
    *("id", "path", "file", "filepath", "url", "source", "domain", "type", "lang", "language"),
    *("is", "has", "num", "len", "length", "count", "score", "translation", "translated"),
}
_TEXT_WORDS = re.compile(
    r"(^|[_ .-])(ids?|key|name|path|text|transcript|transcription|sentence|speaker|spk|utt|lang|language"
    r"|locale|gender|accents?|variant|domain|segment)$"
)


def is_text_column(name: str) -> bool:
    """Whether a column of a CSV file stays text even if every cell looks like a number."""
    name = _snake_case(name)
    return name in TRANSCRIPT_COLUMNS or name in AUDIO_COLUMNS or _TEXT_WORDS.search(name) is not None


def words_of(name: str) -> list[str]:
    """`startTime` and `Start time (s)` both begin with "start" and "time"."""
    return re.findall(r"[^\W_]+", _snake_case(name))


def _snake_case(name: str) -> str:
    return re.sub("(?<=[a-z])(?=[A-Z])", "_", name).lower()


def is_named_text(name: str) -> bool:
    """Whether a column's name says that it is a transcript, as `text_tn` does, and `text_id` does not."""
    words = words_of(name)
    is_about = _ABOUT_TEXT.intersection(words)
    return name.lower() in TEXT_COLUMNS or bool(set(TRANSCRIPT_COLUMNS).intersection(words) and not is_about)


def is_audio_file(name: str) -> bool:
    return name.lower().endswith(AUDIO_SUFFIXES)


def free_name(name: str, taken: Container[str]) -> str:
    """A name for a column that the importer makes, which none of the file's own has."""
    while name in taken:
        name = f"source_{name}"
    return name


def folded(name: str) -> str:
    return name.lower().replace(" ", "_")


def is_checksum(line: str) -> bool:
    """As md5sum and its like write them."""
    return re.match(r"[0-9a-f]{32,128} [ *]\S+$", line) is not None


def find_column(names: Iterable[str], wanted: Iterable[str]) -> str | None:
    """The first of `wanted` that is among `names`, in any case, as `names` spells it."""
    names = list(names)
    folded = {name.lower(): name for name in names}
    return next(
        (name if name in names else folded[name.lower()] for name in wanted if name.lower() in folded), None
    )


def chosen_column(names: Iterable[str], chosen: str) -> str | None:
    """The column that an option names. A header may have been `folded` since the user read it."""
    names = list(names)
    return find_column(names, [chosen]) or next(
        (name for name in names if folded(name) == folded(chosen)), None
    )
