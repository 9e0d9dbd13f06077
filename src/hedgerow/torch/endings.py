"""Leaves a loader with a state as the end of an epoch left it, so that the next pass is that of an unbroken run.

A state may hold a place in the old pass, which the next must not obey, or what the next goes on from, or both. Only
what the loader does with it can tell. See `journal/a-loader-proves-its-place.md`.
"""

from itertools import pairwise

from hedgerow.torch.feeds import is_stream, is_torchdatas, length_of
from hedgerow.torch.marks import Mark
from hedgerow.torch.replays import Replay
from hedgerow.torch.states import Frozen
from hedgerow.torch.tracks import Ending
from hedgerow.torch.undoing import chance_as_now

_TRIAL_PASSES = 4


def end_pass(replay: Replay, ending: Ending) -> bool:
    """Whether that could be done."""
    (final, tail), length = ending, length_of(replay.track.loader)
    later = tail[tail.index("begin") :] if "begin" in tail else ()
    still = final if _is_still(replay, final) else None
    # Such a state may give the last batch by chance, and have moved on to another epoch.
    if replay.run() and (not still or still.equals(replay.track.frozen())):
        later = tail
    elif still:
        if not _adopt(replay, still):
            return False
    else:
        is_whole = later or (replay.entry.steps >= length if length else tail)
        if not (final and (_end_whole if is_whole else _end_cut)(replay, final)):
            return False
    for act in later:
        if act == "begin":
            replay.track.begin()
        else:
            replay.drain(1)
    return True


def end_other_pass(replay: Replay, ending: Ending, fits: bool) -> bool:
    """The same for a loader that has changed. It starts afresh if it keeps nothing from pass to pass.

    Any other needs its state, which `fits` only on the same ranks and datasets, and if it gives the last batch again.
    """
    if fits and _is_still(replay, ending.state):
        return end_pass(replay, ending)
    if not _keeps_something(replay):
        return True
    try:
        return fits and end_pass(replay, ending._replace(state=None))
    except Exception:  # It is that of other workers, as torchdata asserts.
        return False


def _adopt(replay: Replay, final: Frozen) -> bool:
    """Load a state that has no place in the old pass, unless the loader goes on by something that it lacks."""
    if _keeps_something(replay, final) or (final.equals(replay.track.frozen()) and _keeps_something(replay)):
        return False
    replay.track.generators.restore(replay.entry.drawn)
    replay.load(final)
    return True


def _keeps_something(replay: Replay, state: Frozen | None = None) -> bool:
    """Whether pass after pass begins further on, or on other rows that no sampler chose."""
    undo = chance_as_now()

    def first() -> Mark | None:
        undo()
        return replay.first(state)

    firsts = (first() for _ in range(_TRIAL_PASSES))
    return all(one and other and _goes_on(one, other) for one, other in pairwise(firsts))


def _goes_on(one: Mark, other: Mark) -> bool:
    if one.places and other.places:
        then, now = (max(place.stream.epoch for place in each.places) for each in (one, other))
        return (now, _reach(other)) > (then, _reach(one))
    return bool(one.rows) and one.all_rows().isdisjoint(other.all_rows()) and one.sampled == other.sampled


def _is_still(replay: Replay, final: Frozen | None) -> bool:
    """Whether no batch changes the state, so that it holds no place in a pass."""
    entry = replay.entry
    return final is not None and final.equals(entry.state) and (entry.steps == 1 or final.equals(entry.early))


def _end_whole(replay: Replay, final: Frozen) -> bool:
    """A state that gives a whole pass is that of the next. With no length, one may be a little shorter than another."""
    entry = replay.entry
    if not (continued := replay.first(final)):
        return True
    if not (entry.early and _is_like(continued, replay.first(entry.early))):
        replay.first(final)
        rest = (length_of(replay.track.loader) or entry.steps * 9 // 10) - 1
        if replay.drain(rest) < rest:
            return True
    return _adopt(replay, final)


def _end_cut(replay: Replay, final: Frozen) -> bool:
    """A limit or another loader ended the old pass, so a state may give as much of it as of the next."""
    entry = replay.entry
    replay.first(entry.state)
    loader = replay.track.loader
    if (is_torchdatas(loader) and not is_stream(loader.dataset)) or final.equals(replay.track.frozen()):
        return True  # Only chance has made its last batch another.
    if not (continued := replay.first(final)):
        return True
    then, anew, again = map(_reach, (continued, replay.first(), replay.first()))
    if then > anew == again:  # Each pass starts again.
        replay.first(entry.state)
        return True
    # Each may go on from the last, or the state have no place in one.
    is_next = anew > then or (entry.early and _is_like(continued, replay.first(entry.early)))
    return bool(is_next) and _adopt(replay, final)


def _reach(mark: Mark | None) -> int:
    """How far the streams have been read."""
    return sum(done for *_, done in mark.streams()) if mark else 0


def _is_like(one: Mark, other: Mark | None) -> bool:
    return other is not None and (one.rows, one.shows, one.streams()) == (
        other.rows,
        other.shows,
        other.streams(),
    )
