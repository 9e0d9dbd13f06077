"""How long a coordinator waits for a silent worker. There is no I/O here."""

from hedgerow.enrich.protocol import HEARTBEAT_SECONDS, LEASE_SECONDS

_OUTAGE_SECONDS = 60
_LONGEST_LEASE_SECONDS = 60


class LeaseClock:
    """Leases lengthen while heartbeats come late, since ending them would only add to an overload."""

    def __init__(self, inherited: bool) -> None:
        self.clock = 0.0
        self._needed: dict[int, float] = {}
        """Lengths of lease that late heartbeats have called for, and until when each applies."""
        self._grace_until = LEASE_SECONDS if inherited else 0.0

    @property
    def lease_seconds(self) -> float:
        return max(
            [LEASE_SECONDS, *(seconds for seconds, until in self._needed.items() if self.clock < until)]
        )

    @property
    def in_grace(self) -> bool:
        """Whether some leases of the last coordinator may still be unheard of."""
        return self.clock < self._grace_until

    def advance(self, silence: float) -> None:
        """When nobody at all is heard for a while, the fault may be ours, so the clock all but stops."""
        self.clock += silence if silence > _OUTAGE_SECONDS else min(silence, HEARTBEAT_SECONDS)

    def heard_again(self, last_heard: float) -> None:
        seconds = min(int(2 * (self.clock - last_heard)), _LONGEST_LEASE_SECONDS)
        if seconds > LEASE_SECONDS:
            self._needed[seconds] = self.clock + 1.5 * seconds

    def heard_of_leases(self) -> None:
        """An unknown worker holds leases: it is late for a new coordinator, or was wrongly taken for dead."""
        if self.in_grace:
            self._grace_until = min(max(self._grace_until, 2 * self.clock), _LONGEST_LEASE_SECONDS)
            self.heard_again(0)
        else:
            self.heard_again(self.clock - LEASE_SECONDS)
