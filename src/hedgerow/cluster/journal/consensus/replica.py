"""Replication and recovery of the journal, as a state machine: messages and ticks in, messages and writes out.

A *term* has at most one leader. A member *promises* a term, and from then on refuses all earlier ones. The leader
sends its batches to all, and one is *committed* once a majority of voters have synced it, or a later batch, of the
leader's own term. So far this is Raft. The rest is there because no member trusts its own disk, which may have been
emptied, damaged, or put back to last week while its process was not running.

1. A member that starts is not a *voter*. It follows the leader, but counts towards no majority.
2. It becomes one by syncing the opening batch of a term whose votes were asked after it started. Copying the leader
   of an older term is not enough: an acknowledgement from its last life may still be on its way, and count. A sitting
   leader therefore holds a new election for each newcomer.
3. A candidate first collects reports, and then sends vote requests that each name a report. A member votes only if its
   life and its standing (its promise, its seats, and whether it is sound) are still those of the report, and its
   journal is no better than the candidate's. The new term exceeds every reported promise.
4. A candidate wins with the synced promises of a majority of voters. Failing that it needs those of all members that
   are not *away*, and a majority must have found their files intact. That is a *cold start*.
5. A read is answered once the opening batch is committed, and a majority of voters have said, after the read arrived,
   that they have promised no later term. A quick read, of `LEADER_TERM`, leaves that to the commit that follows it.
6. A member has one *seat*, since a machine that was cloned may run on beside its successor. A candidate takes the
   latest seats of its reports, and gives a new one to each life that reported without it. A member keeps the seats of
   the term that it promised. Only the life in a seat is a voter, and only once it has synced an opening batch there.
7. A member keeps its seat across a restart if a *witness*, outside its disk, holds every promise and acknowledgement
   that it has sent, and its files have them all. It is then as a member of Raft that has restarted.
8. A leader makes the seat of a member that has gone *vacant*, by an election. Once that term's opening batch is
   committed, another marks the seat as away. A cold start skips a minority of members only if the candidate has
   marks for them all, and no intact report of the others has a later seat for any.
9. Majorities and "all" are of the *voters* that a journal last recorded, committed or not. A leader whose opening batch
   is committed may win one more term, whose opening batch adds or removes one. A majority of the new voters, and any
   that is added, have synced its last opening batch from their seats. Others, the *learners*, count for nothing.
   A step that gives a zone a second vote makes the two *twins*: see `Quorum`. The next step removes one, or only ends
   that. So the quorums of two neighbouring steps still meet.
10. A journal that lacks a committed change of voters is *outdated*, whatever its term. A member that knows so of a
   journal, be it its own, does not let it lead, and votes for any that has the change. Every message passes that on.
11. A snapshot takes the place of a journal only if it descends from all that this has committed. If not, the two have
   *parted*. One that is not sound then sets its files aside. So does one that is outdated, if it is *stale*: some
   member came to its history after following the other. Any other keeps its files, and waits for an operator.
   Every journal gives way to a salvage that it lacks.

Why nothing committed is lost. Say that a member is *bad* from when its disk is harmed until it is a voter again, and
that at any time the bad are a minority. We claim that a voter knows all that its earlier lives have said, as far as it
can still matter. Its acknowledgements were for terms that had been won before it started. The term that made it a
voter was voted for later, by a majority that had promised those, so it is a later term, whose journal has all that they
can ever commit. Its promises may have gone to a candidate that is still collecting. But that one had all its reports
before the restart, and needs one of the majority that has voted since. Either that member had already promised,
so the new term is higher; or its promise has changed since its report, and it refuses. So majorities of voters behave
as Raft's do. In a cold start, every committed batch and every won term is known to a majority, of which at least one
is not bad, and that one refuses a candidate that knows less.

An earlier life that runs on can say new things too, but none counts. Its successor's seat was synced by a majority of
the other members, and every later quorum has the report of one of them. So no later candidate counts its vote, and it
follows a later leader only with seats that say it is no voter. It can return only as a newcomer, which unseats the
successor in the same way. If it stands for its member in a cold start, its disk is an old one, and counts as bad.

A cold start that skips members still hears a majority, of which some are not bad. The candidate's marks show that
the vacancies of the skipped were committed. The last of them was committed by the others alone, as was all
since, unless one was seated again. But the first such term was voted for by a majority of the others too, and one of
them that is not bad would know of it: only a later vacancy can take the place of that seat, and no mark of an earlier
one. So every committed batch and won term is known to a majority that is all heard.

When voters change, read "a majority" above as "at least half of the candidate's voters", which still meets each of
their majorities, and outnumbers the bad. Take the first committed batch that a candidate lacks. It was committed under
the candidate's voters, or a set one step from them: a second step waits for the first to commit, and a rival step for
its own leader's opening batch. A majority of such a set is at least half of the candidate's. The same holds for the
first term that seats a skipped member again, since that is later than the candidate's journal, or it would know.

So the bad must be a minority of the candidate's voters, also if those are of the past. Three founders of nine, all on
old disks, cannot tell by themselves. They wait if they hear of anything later: see `listening_ticks` and `floor`. If
they do not, they start a second history. Rule 10 ends it at its first meeting with the true one, and takes no vote from
that: whoever has the last committed batch is never outdated. Rule 11 holds however many disks are bad.

Ticks, ranks and refusals only decide who tries, and when. `tests/consensus` checks models of these rules exhaustively,
and this code in a simulator.
"""

from collections.abc import Sequence

from msgspec.structs import astuple, replace

from hedgerow.api.timeouts import ELECTION_TIMEOUT_TICKS
from hedgerow.cluster.journal.consensus.ancestry import Ancestry
from hedgerow.cluster.journal.consensus.chain import (
    BLANK,
    SALVAGE_LEAP,
    Batch,
    Chain,
    Line,
    Position,
    Step,
    Voters,
)
from hedgerow.cluster.journal.consensus.election import Election, Order, are_foreign
from hedgerow.cluster.journal.consensus.leadership import Leadership
from hedgerow.cluster.journal.consensus.messages import (
    NO_SEAT,
    Ack,
    Append,
    Fate,
    Letter,
    Message,
    Missed,
    Poll,
    Refusal,
    Report,
    Seat,
    Seats,
    Snapshot,
    Standing,
    Synced,
    Vote,
    VoteRequest,
    Write,
)
from hedgerow.cluster.journal.consensus.voters import Goal, Quorum
from hedgerow.cluster.journal.consensus.witness import Witness

UNFIT_TICKS = 2 * ELECTION_TIMEOUT_TICKS
"""The handicap of a member that should lead only if no other can."""
_HEARD_TICKS = 2
_FREE_TICKS = ELECTION_TIMEOUT_TICKS - 1
_RESIGN_TICKS = 2 * ELECTION_TIMEOUT_TICKS
_HAND_OVER_TICKS = 50
"""A leader that is not wanted, and was elected again all the same, serves this long before it tries anew."""
_ORDER_TICKS = 300
_MOST_VOTING_TICKS = 48


class Replica:
    """Call `receive`, `tick` and `propose` in any order, and then `flush`."""

    def __init__(
        self,
        me: str,
        founders: Sequence[str],
        life: int,
        standing: Standing,
        chain: Chain,
        witness: Witness | None = None,
    ) -> None:
        """`founders` are the voters of a journal that has recorded none."""
        self.me = me
        if founders and not chain.voters:  # Up to 0.6.0, seats were by zone.
            standing = replace(
                standing, seats={it: standing.seats[it] for it in founders if it in standing.seats}
            )
        self.standing = standing
        self.chain = chain
        self.leader: str | None = None
        self.leader_term = 0
        """Nonzero while this member leads. It stays the same across its own elections, in which no batch is lost."""
        self.leadership: Leadership | None = None
        self.election: Election | None = None
        self.handicap = 0
        """How unfit it is to lead. It ranks below those with less, and waits so many more ticks for its turn."""
        self.goal = Goal()
        self.listening_ticks = 0
        """The member asks for no votes for so many ticks, in which voters that were added after its journal can speak
        up."""
        self.floor = BLANK
        """The position that is known, from outside its disk, to be committed. With a shorter journal it asks for no
        votes."""
        self.high_water = BLANK
        """What its last life had synced, as known from outside its journal, until that changes."""
        self.has_found_a_loss = False
        """Set if it is elected without something that a majority had synced."""
        self.ancestry = Ancestry(me, lambda: self.chain, lambda: self.standing.store)
        self._spurned: tuple[str, int] | None = None
        """The leader and the term whose snapshot it has refused."""
        self._founders = tuple(sorted(founders))
        self._life = life
        self._witness = witness if witness and witness.vouches_for(standing, chain.tail) else Witness()
        self._seat = self._witness.seat
        """The last seat in which this life, or one that the witness vouches for, has synced an opening batch."""
        self._silence = ELECTION_TIMEOUT_TICKS
        self._voting_ticks = ELECTION_TIMEOUT_TICKS
        self._order, self._order_ticks = Order(), 0
        self._resigned_ticks = -_HAND_OVER_TICKS
        self._polled_back: set[str] = set()
        self._own_round = 0
        self._round = 0
        self._matched = BLANK
        self._stored: Position | None = None
        """With `_round` and `_matched`, how far this member has followed the leader of the term that it promised."""
        self._letters: list[Letter] = []
        self._snapshot: Snapshot | None = None
        self._fate: Fate = "replaced"
        self._batches: list[Batch] = []
        self._held: list[Letter] = []
        """With `_snapshot`, `_fate` and `_batches`, the next `Write`."""

    @property
    def voters(self) -> Voters:
        return self.chain.voters or self._founders

    @property
    def twins(self) -> Voters:
        return self.ancestry.lineage(self.chain.tail)[-1].twins

    @property
    def is_voter(self) -> bool:
        """Whether it is in its seat, so that it counts wherever it is one of the voters."""
        return self._seat == self.known_seat(self.me)

    def heard_leader(self) -> str | None:
        """The leader that it follows, unless that has begun to fall silent."""
        return self.leader if self._silence <= _HEARD_TICKS and self.leader != self.me else None

    def known_seat(self, name: str) -> Seat:
        return self.standing.seats.get(name, NO_SEAT)

    def receive(self, sender: str, message: Message) -> None:
        match message:
            case Append():
                self._on_append(sender, message)
            case Ack():
                self._on_ack(sender, message)
            case Synced():
                self._on_synced(message)
            case Missed() if self.leadership and message.term == self.leadership.term:
                self.leadership.on_missed(sender, message)
            case Snapshot():
                self._on_snapshot(sender, message)
            case Poll():
                self._on_poll(sender, message)
            case Report():
                self._on_report(sender, message)
            case VoteRequest():
                self._on_vote_request(sender, message)
            case Vote() | Refusal():
                self._on_vote(sender, message)

    def tick(self) -> None:
        self._silence += 1
        self._order_ticks -= 1
        self._resigned_ticks -= 1
        self.listening_ticks -= 1
        self._polled_back.clear()
        self.ancestry.tick()
        self._judge_itself()
        if self.leadership:
            self.leadership.teach(self.goal.wanted)
            self.leadership.tick()
            if self.leadership.silence() >= _RESIGN_TICKS:
                self.resign()
        if self.election:
            self._tick_election(self.election)
        elif self.leadership:
            self._govern(self.leadership)
        elif self._silence >= ELECTION_TIMEOUT_TICKS:
            self._stand()

    def lose_leader(self) -> None:
        """Do not wait out the silence of a leader that is known to have ended or resigned."""
        self._silence = max(self._silence, ELECTION_TIMEOUT_TICKS)
        if not (self.election or self.leader_term):
            self._stand()

    def resign(self) -> None:
        """Make way for any other member that can lead."""
        self._resigned_ticks = UNFIT_TICKS
        self._send_the_rest()
        self._stand_anew()

    def allow(self, order: Order) -> None:
        """Apply an operator's order to the next cold start, if that comes soon."""
        self._order, self._order_ticks = order, _ORDER_TICKS
        self._stand_down()

    def propose(self, revision: int, body: bytes) -> Position:
        assert self.leadership
        return self._propose(Batch.make(self.chain.tail, self.leadership.term, revision, body))

    def _propose(self, batch: Batch) -> Position:
        self._add(batch)
        self._once_synced(self.me, Synced(batch.end.term, batch.end, True))
        return batch.end

    def begin_round(self) -> int:
        """Ask whether this member still leads. It does, as of now, once `confirmed` reaches the result."""
        self._own_round += 1
        return self._own_round

    def confirmed(self) -> int:
        if not (self.leadership and self.leadership.is_established):
            return 0
        return self.leadership.confirmed(self._own_round if self.is_voter else 0)

    def testify(self, synced: Sequence[Letter]) -> Witness:
        """Pass in the letters of finished writes. Keep the result before sending them, and before the next `flush`."""
        self._witness = self._witness.after(synced, self._seat, self.standing.store)
        return self._witness

    def learn_floor(self, committed: Position) -> None:
        """Note a position that is committed. That matters only to a member without its seat, whose disk may be old."""
        self.floor = BLANK if self.is_voter else max(self.floor, committed)

    def learn_store(self, store: str) -> None:
        is_sound = self.standing.is_sound and not are_foreign(store, self.standing.store)
        self.standing = replace(self.standing, store=store, is_sound=is_sound)

    def flush(self) -> tuple[list[Letter], Write | None]:
        """The messages to send now, and what to write."""
        letters, self._letters = self._letters, []
        if self.leadership:
            letters += self.leadership.letters(self._own_round)
        if not self._held:
            return letters, None
        write = Write(
            self._snapshot, self.standing, self._batches, self.chain.committed, self._held, self._fate
        )
        self._snapshot, self._fate, self._batches, self._held = None, "replaced", [], []
        return letters, write

    # Ancestry

    def _hear(self, sender: str, line: Line) -> bool:
        if not line.stale <= self.ancestry.stale:
            self._spurned = None
        is_kin = self.ancestry.hear(sender, line)
        self._judge_itself()
        return is_kin

    def _judge_itself(self) -> None:
        if self.is_voter:
            self.ancestry.rumoured_term = 0
        is_salvaging = self.election and self.election.order.salvage
        if self.leader == self.me and not (is_salvaging or self.ancestry.may_lead(self.ancestry.line())):
            self._stand_anew()

    def _obeys(self, sender: str, term: int, line: Line) -> bool:
        """Whether to follow this leader. One that it does not follow is sent a report, which says why."""
        self._hear(sender, line)
        if (sender, term) == self._spurned:
            self.ancestry.note_rival(sender)
        elif self.ancestry.may_lead(line):
            return True
        self._letters.append((sender, self._report(sender)))
        return False

    # Following

    def _on_append(self, sender: str, append: Append) -> None:
        if not self._obeys(sender, append.term, append.line):
            return
        if not self._follow(sender, append.term, append.seats, append.is_deaf):
            return
        self.learn_floor(append.committed)
        chain = self.chain
        if append.after not in chain or any(map(chain.would_undo, append.batches)):
            self._letters.append((sender, Missed(append.term, self._life, chain.tail, chain.committed)))
            return
        for batch in append.batches:
            self._add(batch)
        end = append.batches[-1].end if append.batches else append.after
        chain.commit(min(append.committed, end))
        is_new = end > self._matched
        self._match(end, self.known_seat(self.me).life == self._life and end.term == append.term)
        is_asked, self._round = append.round > self._round, max(self._round, append.round)
        # New batches are acknowledged once they are synced, and that does for the round too.
        if not append.batches or (is_asked and not is_new):
            self._acknowledge(sender)

    def _on_snapshot(self, sender: str, snapshot: Snapshot) -> None:
        if not self._obeys(sender, snapshot.term, snapshot.line):
            return
        if not self._follow(sender, snapshot.term, snapshot.seats):
            return
        if snapshot.position in self.chain:
            self.chain.commit(snapshot.position)
        elif (snapshot.life, snapshot.replaces) == (self._life, self.chain.committed):
            if not (fate := self.ancestry.fate(snapshot, self.standing.is_sound)):
                self._spurned = sender, snapshot.term
                return self._stand_anew()
            self._take(snapshot, fate)
        else:
            return
        self._match(snapshot.position, False)

    def _take(self, snapshot: Snapshot, fate: Fate) -> None:
        if fate == "stale" or are_foreign(snapshot.line.store, self.standing.store):
            self.standing = replace(self.standing, is_sound=False)
            self._seat, self._stored, self._witness, self.floor = None, None, Witness(), BLANK
        self.chain, self._fate = snapshot.chain(), self._fate if fate == "replaced" else fate
        self._snapshot, self._batches, self._matched, self.high_water = snapshot, [], BLANK, BLANK

    def _follow(self, sender: str, term: int, seats: Seats, is_deaf: bool = False) -> bool:
        if term < self.standing.promise:
            self._acknowledge(sender)
            return False
        if term > self.standing.promise:
            self._promise(term, seats)
        elif seats != self.standing.seats:  # It had promised the term to a rival.
            self.standing = replace(self.standing, seats=seats)
        if is_deaf and self.leader == sender:
            return True
        if self.leader != sender or self.election:
            self._stand_down()
            self.leader, self._voting_ticks = sender, ELECTION_TIMEOUT_TICKS
        self._silence = 0
        return True

    def _match(self, position: Position, is_welcome: bool) -> None:
        """The journal is the leader's up to `position`. Say so once that is on disk."""
        if position > self._matched or (is_welcome and not self.is_voter):
            self._matched = max(self._matched, position)
            if is_welcome:
                self._mark_sound()
            self._once_synced(self.me, Synced(self.standing.promise, position, is_welcome))

    def _on_synced(self, synced: Synced) -> None:
        if synced.term != self.standing.promise:
            return
        self._stored = max(self._stored or BLANK, synced.position)
        if synced.is_welcome:
            self._seat, self._order_ticks = self.known_seat(self.me), 0
        if self.leadership:
            self.leadership.on_ack(self.me, self._ack())
        elif self.leader and self.leader != self.me:
            self._acknowledge(self.leader)

    def _ack(self) -> Ack:
        return Ack(self.standing.promise, self._life, self.is_voter, self._round, self._stored)

    def _acknowledge(self, leader: str) -> None:
        if self._letters and self._letters[-1][0] == leader and isinstance(self._letters[-1][1], Ack):
            self._letters.pop()
        self._letters.append((leader, self._ack()))

    # Leading

    def _on_ack(self, sender: str, ack: Ack) -> None:
        leadership = self.leadership
        if not leadership or ack.term < leadership.term:
            return
        if ack.term == leadership.term:
            leadership.on_ack(sender, ack)
            if ack.is_voter or not ack.stored or leadership.has_welcomed(sender, ack.life):
                return
        if not self.election and (sender in self.voters or sender in self.goal.wanted):
            self._stand(newcomer=sender)

    def _govern(self, leadership: Leadership) -> None:
        """Move the voters a step towards the goal, and the seats of those that have gone."""
        if not leadership.is_established:
            return
        goal, ready = self.goal, leadership.ready()
        has_heir = not ready.isdisjoint(goal.wanted & set(self.voters))
        if goal.spurns(self.me) and has_heir and self._resigned_ticks <= -_HAND_OVER_TICKS:
            self.resign()
        elif step := self._next_voters(ready):
            self._stand(min(set(step) - set(self.voters), default=None), step)
        elif leadership.leaving():
            self._stand()

    def _next_voters(self, ready: set[str]) -> Voters | None:
        step = self.goal.step(self.voters, ready, self.me)
        if step and self.twins and set(step).issuperset(self.twins):
            return self.voters if Quorum(self.voters).is_met(ready) else None
        return step

    def _send_the_rest(self) -> None:
        """Send the followers all that they lack before this term ends, so that any of them can lead or follow the
        next."""
        if self.leadership:
            self.leadership.hurry()
            letters = self.leadership.letters(self._own_round)
            self._letters += [letter for letter in letters if isinstance(letter[1], Append)]

    def _stand_down(self) -> None:
        self.leader_term, self.leader, self.leadership, self.election = 0, None, None, None

    # Electing

    def _report(self, asker: str) -> Report:
        is_free = self.leader in (None, asker) or (self.leader != self.me and self._silence >= _FREE_TICKS)
        promise, is_sound, store, seats = astuple(self.standing)
        handicap = max(self.handicap, self._resigned_ticks, *[UNFIT_TICKS] * self.goal.spurns(self.me))
        tail, committed = self.chain.tail, self.chain.committed
        descent = committed, self.ancestry.line(), self.chain.life_at(committed), self.chain.life_at(tail)
        state = self.is_voter, is_sound, is_free, seats, handicap
        return Report(self._life, promise, tail, store, *state, *descent, self.high_water)

    def _on_poll(self, sender: str, poll: Poll) -> None:
        self._hear(sender, poll.line)
        self._letters.append((sender, self._report(sender)))
        if self.election and sender not in self.election.asked and sender not in self._polled_back:
            self._polled_back.add(sender)
            self._letters.append((sender, Poll(self.ancestry.line())))

    def _on_report(self, sender: str, report: Report) -> None:
        if not (self._hear(sender, report.line) or (self.election and self.election.order.salvage)):
            return
        standing, report = report.standing, self.ancestry.weigh(sender, report)
        if report.store == self.standing.store:
            self.learn_floor(report.committed)
        if sender == self.leader and report.is_free and report.promise >= self.standing.promise:
            self.lose_leader()
        if self.election:
            self.election.hear(sender, report, standing)
            self._consider(self.election)

    def _stand(self, newcomer: str | None = None, step: Voters | None = None) -> None:
        order = self._order if self._order_ticks > 0 else Order()
        self.election = Election(
            self.me, order.voters or self.voters, order, newcomer, () if order.voters else self.twins
        )
        if step and self.leadership:
            self.election.step, self.election.followers = step, self.leadership.followers()
        self.election.leaving = self.leadership.leaving() if self.leadership else {}
        # Those who stood a moment earlier were told that this member still heard its leader.
        self._letters += [(name, self._report(name)) for name in self.election.asked]
        self._poll(self.election)

    def _stand_anew(self) -> None:
        """Give up leading or standing, and stand again. Its reports tell those who follow it, or have voted for it,
        that they are free."""
        self._stand_down()
        self._stand()

    def _poll(self, election: Election) -> None:
        self._letters += [(name, Poll(self.ancestry.line())) for name in election.asked]
        self._consider(election)

    def _tick_election(self, election: Election) -> None:
        election.tick()
        if election.term and election.ticks >= self._voting_ticks:
            self._voting_ticks = min(2 * self._voting_ticks, _MOST_VOTING_TICKS)  # The disks may be slow.
            self._stand_anew()
        elif election.term:
            self._request_votes(election)
        elif self.leader_term and election.ticks >= ELECTION_TIMEOUT_TICKS:
            self.election = None
        else:
            self._poll(election)

    def _consider(self, election: Election) -> None:
        election.hear(self.me, self.ancestry.weigh(self.me, self._report(self.me)))
        if self.leader_term and not election.term and election.is_outdone():
            # A later term has been won. Those who still follow us would keep its members from a quorum.
            return self._stand_down()
        election.compare(self.standing.store, self.floor)
        is_listening = self.listening_ticks > 0 and not (self.is_voter or election.order.salvage)
        if election.term or is_listening or not election.could_win():
            return
        # A sitting leader serves until it asks for votes. The more it can ask, the less one slow disk matters.
        if (
            (election.ticks or election.are_all_free())
            if self.leader_term
            else election.is_its_turn(self.leader)
        ):
            self._open_voting(election)

    def _open_voting(self, election: Election) -> None:
        last = max(election.highest_promise(), self.floor.term, self.ancestry.last_term())
        election.term, election.ticks = last + (SALVAGE_LEAP if election.order.salvage else 1), 0
        self._send_the_rest()
        self.leadership, self.leader = None, self.me
        self._promise(election.term, election.seats())
        self._once_synced(self.me, Vote(election.term, self._life))
        self._request_votes(election)

    def _request_votes(self, election: Election) -> None:
        tail, store, seats = self.chain.tail, self.standing.store, self.standing.seats
        descent = self.ancestry.line(), election.order.salvage
        for name, report in election.reports.items():
            if name != self.me:
                reported = report.life, election.standings[name]
                request = VoteRequest(election.term, self._life, tail, store, *reported, seats, *descent)
                self._letters.append((name, request))

    def _on_vote_request(self, sender: str, request: VoteRequest) -> None:
        is_as_reported = (request.life, request.standing) == (self._life, self.standing)
        is_foreign = are_foreign(request.store, self.standing.store)
        self._hear(sender, request.line)
        if is_as_reported and is_foreign and self.is_voter:  # It holds up no other store's cold start.
            self._letters.append((sender, Vote(request.term, request.candidate_life)))
        elif is_as_reported and (is_foreign or self._is_no_better_than(request)):
            self._follow(sender, request.term, request.seats)
            self._once_synced(sender, Vote(request.term, request.candidate_life))
        elif (sender, request.term) == (self.leader, self.standing.promise):
            self._silence = 0
        else:
            self._letters.append((sender, Refusal(request.term, request.candidate_life)))

    def _is_no_better_than(self, request: VoteRequest) -> bool:
        is_outdated = not self.ancestry.may_stand(self.ancestry.line())
        if self.ancestry.may_stand(request.line):
            return self.chain.tail <= request.tail or is_outdated
        return request.is_salvage and self.chain.tail <= request.tail

    def _on_vote(self, sender: str, vote: Vote | Refusal) -> None:
        election = self.election
        if not election or (vote.term, vote.candidate_life) != (election.term, self._life):
            return
        (election.voted if isinstance(vote, Vote) else election.refused).add(sender)
        if election.has_lost():
            self._stand_anew()
        elif election.has_won():
            self._lead(election)

    def _lead(self, election: Election) -> None:
        term, tail, is_salvage = election.term, self.chain.tail, election.order.salvage
        self.has_found_a_loss |= not is_salvage and election.have_most_been_beyond(tail)
        voters = election.step or election.order.voters or self.voters
        lineage = self.ancestry.lineage(tail)
        if election.step or is_salvage or voters != self.voters:
            twins = self.goal.twins(self.voters, voters) if election.step else ()
            lineage += (Step(term, self._life, is_salvage, twins),)
        descent = self.ancestry.line, lineage[-1].twins
        self.leadership = Leadership(self.me, voters, term, self.standing.seats, self.chain, *descent)
        self.leadership.teach(self.goal.wanted)
        self.leader_term, self.election = self.leader_term or term, None
        self._voting_ticks, self._order_ticks = ELECTION_TIMEOUT_TICKS, 0
        self._mark_sound()
        if lineage == self.chain.change_at(tail).lineage:
            voters, lineage = (), ()
        revision = tail.revision + SALVAGE_LEAP * is_salvage
        self._propose(Batch.make(tail, term, revision, b"", voters, self._life, lineage, election.followers))
        self.leadership.hurry()

    # Writing

    def _promise(self, term: int, seats: Seats) -> None:
        self.standing = replace(self.standing, promise=term, seats=seats)
        self._round, self._matched, self._stored = 0, BLANK, None

    def _mark_sound(self) -> None:
        if not self.standing.is_sound:
            self.standing = replace(self.standing, is_sound=True)

    def _add(self, batch: Batch) -> None:
        if self.chain.add(batch):
            self._batches.append(batch)
            self.high_water = BLANK

    def _once_synced(self, receiver: str, message: Message) -> None:
        self._held.append((receiver, message))
