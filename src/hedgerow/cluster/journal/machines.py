"""Which machine a member talks to in each other zone. It may not be the one in its cluster file, which may be old.

Safety rests on the seats of `consensus.replica`. This keeps two machines of one zone from taking its seat in turns.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence

from hedgerow.cluster.journal.protocol import Greeting
from hedgerow.cluster.settings.config import Node


class Machines(Mapping[str, Node]):
    """A zone's stays until it is silent, or another has had a later seat."""

    def __init__(self, members: Sequence[Node], is_silent: Callable[[Node], bool]) -> None:
        self._named = {node.address("journal") for node in members}
        self._greetings = {node.zone: Greeting(node, 0) for node in members}
        self._is_silent = is_silent

    def __getitem__(self, zone: str) -> Node:
        return self._greetings[zone].sender

    def __iter__(self) -> Iterator[str]:
        return iter(self._greetings)

    def __len__(self) -> int:
        return len(self._greetings)

    def stands_for(self, zone: str, address: str) -> bool:
        return zone in self and self[zone].address("journal") == address

    def greeted(self, greeting: Greeting, latest_seat: int) -> Node | None:
        """Returns the machine that stands for the sender's zone, if that is another.

        One that has lost its seat gets it back only if the cluster file names it.
        """
        zone, address = greeting.sender.zone, greeting.sender.address("journal")
        present = self._greetings[zone]
        is_eligible = address in self._named or not 0 < greeting.seat < latest_seat
        is_better = self._rank(greeting) > self._rank(present) or self._is_silent(present.sender)
        if not (self.stands_for(zone, address) or (is_eligible and is_better)):
            return present.sender
        self._greetings[zone] = greeting
        return None

    def _rank(self, greeting: Greeting) -> tuple[int, bool]:
        return greeting.seat, greeting.sender.address("journal") in self._named
