"""Leaves loaders with a state as the end of an epoch left them, so that the next pass is that of an unbroken run.

A state may hold a place in the old pass, which the next must not obey, or what the next goes on from, or both. Only
what the loaders do with it can tell. See `journal/a-loader-proves-its-place.md`.
"""

import math
from itertools import pairwise

from hedgerow.torch.feeds import is_stream, is_torchdatas, length_of
from hedgerow.torch.marks import Mark
from hedgerow.torch.replays import Replay
from hedgerow.torch.states import Frozen

_TRIAL_PASSES = 4


def end_pass(replay: Replay, final: Frozen | None) -> bool:
    """Whether that could be done. `final` has the loaders' states at the epoch's end."""
    if _is_still(replay, final):
        replay.begin()  # Lightning asks a pass for its length, even if it begins no other.
        replay.load(final)
    elif replay.run():
        if length_of(replay.loader) is None:  # Lightning had read it to its end.
            replay.drain(replay.entry.steps)
    elif not final:
        return False
    elif _is_cut(replay):
        return _end_cut(replay, final)
    else:
        _end_whole(replay, final)
    return True


def end_other_pass(replay: Replay, final: Frozen | None, fits: bool) -> bool:
    """The same for loaders that have changed. They start afresh if they keep nothing from pass to pass.

    Any other needs its state, which `fits` only on the same ranks and datasets, and if it gives the last batch again.
    """
    if fits and _is_still(replay, final):
        return end_pass(replay, final)
    if not _keeps_something(replay):
        return True
    try:
        return fits and end_pass(replay, None)
    except Exception:  # It is that of other workers, as torchdata asserts.
        return False


def _keeps_something(replay: Replay) -> bool:
    """Whether pass after pass begins further on, or on other rows that no sampler chose. Chance seldom does that."""
    firsts = (replay.first() for _ in range(_TRIAL_PASSES))
    return all(one and other and _goes_on(one, other) for one, other in pairwise(firsts))


def _goes_on(one: Mark, other: Mark) -> bool:
    if one.places and other.places:
        then, now = (max(place.stream.epoch for place in each.places) for each in (one, other))
        return (now, _reach(other)) > (then, _reach(one))
    return one.rows != other.rows and one.sampled == other.sampled


def _is_still(replay: Replay, final: Frozen | None) -> bool:
    """Whether no batch changes the state, so that it holds no place in a pass."""
    return final is not None and final.equals(replay.entry.early) and final.equals(replay.entry.states)


def _is_cut(replay: Replay) -> bool:
    length = length_of(replay.loader)
    return length is not None and any(
        (length_of(each) or math.inf) > length for each in replay.loader.flattened
    )


def _end_whole(replay: Replay, final: Frozen) -> None:
    """Little or nothing was left of the old pass, so a state that gives much is that of the next."""
    replay.load(final)
    replay.begin()
    if replay.drain(most := replay.entry.steps // 2 + 1) == most:
        replay.load(final)


def _end_cut(replay: Replay, final: Frozen) -> bool:
    """A limit ended the old pass, so a state may give as much of it as of the next."""
    entry = replay.entry
    replay.first(entry.states)
    is_sampled = all(is_torchdatas(each) and not is_stream(each.dataset) for each in replay.loader.flattened)
    if is_sampled or final.equals(Frozen(replay.loader._state_dicts())):
        return True  # Only chance has made its last batch another.
    if not (continued := replay.first(final)):
        return True
    then, anew, again = map(_reach, (continued, replay.first(), replay.first()))
    if then > anew == again:  # Each pass starts again.
        replay.first(entry.states)
    elif anew > then or (entry.early and _is_like(continued, replay.first(entry.early))):
        replay.load(final)  # Each goes on from the last, or the state has no place in one.
    else:
        return False
    return True


def _reach(mark: Mark | None) -> int:
    """How far the streams have been read."""
    return sum(done for *_, done in mark.streams()) if mark else 0


def _is_like(one: Mark, other: Mark | None) -> bool:
    return other is not None and (one.rows, one.shows, one.streams()) == (
        other.rows,
        other.shows,
        other.streams(),
    )
