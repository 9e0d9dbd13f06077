"""How slow one process has lately found a peer. Both the choice of an index and that of an object's owners go by it."""

from dataclasses import dataclass

HALF_LIFE_SECONDS = 2.0
"""Bad news fades, so that a peer that was slow is tried again."""
NEWS_WEIGHT = 0.3


@dataclass(slots=True)
class Delay:
    seconds: float = 0
    timed_at: float = 0
    calls: int = 0
    """How many calls are under way."""
    silent_since: float = 0

    def begin(self, now: float) -> None:
        if not self.calls:
            self.silent_since = now
        self.calls += 1

    def end(self, now: float, seconds: float, is_peak: bool = False) -> None:
        """With `is_peak`, a slower call than usual counts in full."""
        mean = (1 - NEWS_WEIGHT) * self.remembered(now) + NEWS_WEIGHT * seconds
        self.seconds = max(mean, seconds) if is_peak else mean
        self.timed_at = self.silent_since = now
        self.calls -= 1

    def remembered(self, now: float) -> float:
        return float(self.seconds * 0.5 ** (max(now - self.timed_at, 0) / HALF_LIFE_SECONDS))

    def expected(self, now: float) -> float:
        """How long a new call would take. A peer that has stopped ends no call, so its present silence counts too."""
        return max(self.remembered(now), now - self.silent_since if self.calls else 0)
