"""A run's result: the arithmetic that turns the drivers' records into figures, and their text."""

from collections import defaultdict

import msgspec
import numpy as np
import numpy.typing as npt

from hedgerow.bench.neighbours import NEIGHBOURS
from hedgerow.bench.plan import Kind, plan_of
from hedgerow.bench.records import STEPS, Account, Cycles, NodeUsage, Outcome, cycles_of
from hedgerow.bench.settings import Settings, Twist, Version

# ------------------------------------------------------------------------------------------------------------
# The arithmetic that turns the drivers' accounts into figures.

OVERLOAD_BACKLOG_SECONDS = 2.0
"""A run is overloaded if it ends with more than this much work due and unanswered."""


class Delays(msgspec.Struct, frozen=True):
    p50_ms: float
    p99_ms: float
    max_ms: float


class Period(msgspec.Struct, frozen=True):
    cycles_per_second: float
    merge: Delays
    cycle: Delays
    backlog: int
    """The cycles that were due and unanswered at the period's end."""


class Wire(msgspec.Struct, frozen=True):
    """For each cycle. Packets and bytes include the clients'. The others are among the servers alone."""

    packets: float = 0.0
    bytes: float = 0.0
    sends: float = 0.0
    round_trips: float = 0.0


class Server(msgspec.Struct, frozen=True):
    """The sum over the nodes, for each cycle."""

    nodes: int
    """Those that ran throughout the window, and gave their usage at both ends."""
    cpu_ms: float
    written_bytes: float
    stored_bytes: float
    largest_rss_bytes: int
    cpu_ms_by_role: dict[str, float]
    """The `leader` is the journal's process on the node that led at the end, and is not in `journal`."""
    wire: Wire
    left_out: list[str] = []
    """The other nodes. With any, the sums are too low."""


class Costs(msgspec.Struct, frozen=True):
    """For each cycle."""

    client_cpu_ms: float
    generator_cpu_ms: float
    arrow_bytes: float
    sent_bytes: float
    server: Server | None


class Beside(msgspec.Struct, frozen=True):
    """The whole cycle, alone and beside the neighbours."""

    quiet: Delays
    busy: Delays
    busy_cycles: int


class Neighbour(msgspec.Struct, frozen=True):
    """A step is an import, a scan's batch, a `get`, a rerun or a merge."""

    steps: int
    step: Delays
    bytes_per_second: float
    stopped: int
    """The workers that a silent store or a wrong answer stopped."""


class LabDay(msgspec.Struct, frozen=True):
    clean: Beside
    teams: list[Beside]
    neighbours: dict[str, Neighbour]


class Figures(msgspec.Struct, frozen=True):
    whole: Period
    first_fifth: Period
    last_fifth: Period
    clean_merges: Delays
    overlapping_merges: Delays
    """Those of twins, reruns, replaces, conflicts, and retries after a crash."""
    longest_gap_ms: float
    overloaded: bool
    steps: dict[str, Delays]
    kinds: dict[str, Delays]
    """The whole cycle, by the kind of write."""
    costs: Costs
    counts: dict[str, int]
    """These include the warm-up."""
    answers_each_second: list[int]
    lab_day: LabDay | None


def measure(settings: Settings, accounts: list[Account]) -> Figures:
    plan, cycles = plan_of(settings), cycles_of(accounts)
    begin, end = settings.window
    measured = _due(cycles, begin, end)
    answered = _answered(cycles, begin, end)
    whole = _period(cycles, begin, end)
    kinds, twists = plan.kind[cycles["job"]], plan.twist[cycles["job"]]
    merged = cycles["outcome"] == Outcome.MERGED
    counts = {
        "merged": merged.sum(),
        "rows_added": cycles["added"][kinds == Kind.IMPORT].sum(),
        "values_added": cycles["added"][kinds != Kind.IMPORT].sum(),
        "resubmitted": (merged & (twists == Twist.RESUBMIT)).sum(),
        "duplicates": (cycles["unchanged"] > 0).sum(),
        "replaces": (merged & (plan.versions(cycles["job"], cycles["attempt"]) == Version.REPLACING)).sum(),
        "abandoned": sum(account.abandoned for account in accounts),
        "conflicts": (cycles["outcome"] == Outcome.REFUSED).sum(),
        "trunk_merges": len(accounts[0].crossings),
        "unanswered": (cycles["outcome"] < Outcome.MERGED).sum(),
    }
    one_job = max(2, int(plan.cycles.max()))
    behind = not settings.saturate and whole.backlog > max(one_job, OVERLOAD_BACKLOG_SECONDS * settings.rate)
    return Figures(
        whole=whole,
        first_fifth=_period(cycles, begin, begin + settings.seconds / 5),
        last_fifth=_period(cycles, end - settings.seconds / 5, end),
        clean_merges=_delays(measured["merge"][~measured["overlaps"]]),
        overlapping_merges=_delays(measured["merge"][measured["overlaps"]]),
        longest_gap_ms=1e3 * float(np.diff([begin, *np.sort(answered["answered"]), end]).max()),
        overloaded=bool(behind or counts["unanswered"]),
        steps={step: _delays(measured[step][measured["outcome"] >= Outcome.MERGED]) for step in STEPS},
        kinds={
            kind.name.lower(): _delays(chosen)
            for kind in Kind
            if len(chosen := measured["cycle"][plan.kind[measured["job"]] == kind])
        },
        costs=_costs(accounts[: settings.drivers], cycles, answered),
        counts={name: int(count) for name, count in counts.items()},
        answers_each_second=np.bincount(
            (answered["answered"] - begin).astype(int), minlength=int(settings.seconds)
        ).tolist(),
        lab_day=_lab_day(settings, accounts, cycles) if settings.teams else None,
    )


def _lab_day(settings: Settings, accounts: list[Account], cycles: Cycles) -> LabDay:
    def beside(chosen: Cycles) -> Beside:
        quiet, busy = (_due(chosen, *each)["cycle"] for each in (settings.first_window, settings.window))
        return Beside(_delays(quiet), _delays(busy), len(busy))

    def neighbour(kind: str) -> Neighbour:
        steps = [step for account in accounts for step in account.steps.get(kind, [])]
        began, ended, sizes = np.reshape(steps, (-1, 3)).T
        rate = float(sizes[ended < settings.window[1]].sum()) / settings.seconds
        return Neighbour(
            len(steps), _delays(ended - began), rate, sum(each.stopped.count(kind) for each in accounts)
        )

    trunks = plan_of(settings).trunk[cycles["job"]]
    return LabDay(
        clean=beside(cycles[~cycles["overlaps"]]),
        teams=[beside(cycles[trunks == team]) for team in settings.teams],
        neighbours={kind: neighbour(kind) for kind in ("merges-up", "merges-down", *NEIGHBOURS)},
    )


def _due(cycles: Cycles, begin: float, end: float) -> Cycles:
    return cycles[(cycles["due"] >= begin) & (cycles["due"] < end)]


def _answered(cycles: Cycles, begin: float, end: float) -> Cycles:
    inside = (cycles["answered"] >= begin) & (cycles["answered"] < end)
    return cycles[inside & (cycles["outcome"] >= Outcome.MERGED)]


def _period(cycles: Cycles, begin: float, end: float) -> Period:
    due = _due(cycles, begin, end)
    return Period(
        cycles_per_second=len(_answered(cycles, begin, end)) / (end - begin),
        merge=_delays(due["merge"]),
        cycle=_delays(due["cycle"]),
        backlog=len(_due(cycles, 0, end)) - len(_answered(cycles, 0, end)),
    )


def _delays(seconds: npt.NDArray[np.float32]) -> Delays:
    if not len(seconds):
        return Delays(0.0, 0.0, 0.0)
    return Delays(*(1e3 * float(x) for x in np.percentile(seconds, [50, 99, 100], method="higher")))


def _costs(accounts: list[Account], cycles: Cycles, answered: Cycles) -> Costs:
    count = max(1, len(answered))

    def used(name: str) -> float:
        return (
            float(sum(getattr(each.usage[1], name) - getattr(each.usage[0], name) for each in accounts))
            / count
        )

    return Costs(
        client_cpu_ms=1e3 * (used("cpu_seconds") - used("generator_seconds")),
        generator_cpu_ms=1e3 * used("generator_seconds"),
        arrow_bytes=float(answered["arrow_bytes"].sum()) / count,
        sent_bytes=used("sent_bytes"),
        server=_server(accounts[0].nodes, cycles, Wire(used("sent_packets"), used("sent_bytes"))),
    )


def _server(readings: list[list[NodeUsage]], cycles: Cycles, clients: Wire) -> Server | None:
    """A reading may be late, so each node's use is shared among the cycles between its own two."""
    if len(readings) < 2:
        return None
    before, spans = {node.name: node for node in readings[0]}, []
    for new in readings[1]:
        old = before.get(new.name)
        if old and old.asked is not None and new.asked is not None and new.cpu_seconds >= old.cpu_seconds:
            spans.append((old, new, max(1, len(_answered(cycles, old.asked, new.asked)))))
    if not spans:
        return None

    def used(name: str) -> float:
        return float(sum((getattr(new, name) - getattr(old, name)) / count for old, new, count in spans))

    roles, wire = defaultdict[str, float](float), msgspec.structs.asdict(clients)
    for old, new, count in spans:
        for role, seconds in new.cpu_by_role.items():
            name = "leader" if role == "journal" and new.refs_leading else role
            roles[name] += 1e3 * (seconds - old.cpu_by_role.get(role, 0)) / count
        for name, total in new.sent.items():
            wire[name] += (total - old.sent[name]) / count
    measured = {new.name for _, new, _ in spans}
    return Server(
        nodes=len(spans),
        cpu_ms=1e3 * used("cpu_seconds"),
        written_bytes=used("written_bytes"),
        stored_bytes=used("stored_bytes"),
        largest_rss_bytes=max(new.rss_bytes for _, new, _ in spans),
        cpu_ms_by_role=dict(sorted(roles.items(), key=lambda item: -item[1])),
        wire=Wire(**wire),
        left_out=sorted({node.name for nodes in readings for node in nodes} - measured),
    )


# ------------------------------------------------------------------------------------------------------------
# The result of a run, and its text.


class Report(msgspec.Struct, frozen=True):
    settings: Settings
    figures: Figures
    checked: list[str]
    """The trunks and the pin whose logs and counts were right."""
    rows_held: int
    rows_scanned: int
    problems: list[str]
    """The first wrong answers. Any fails the run."""


def headline(figures: Figures) -> str:
    whole, beside = figures.whole, ""
    if day := figures.lab_day:
        beside = (
            f", clean cycle p99 {day.clean.busy.p99_ms:.0f} ms against {day.clean.quiet.p99_ms:.0f} quiet"
        )
    return (
        f"{'OVERLOADED: ' if figures.overloaded else ''}{whole.cycles_per_second:.1f} cycles/s, "
        f"merge p99 {whole.merge.p99_ms:.0f} ms, cycle p99 {whole.cycle.p99_ms:.0f} ms{beside}"
    )


def render(report: Report) -> str:
    settings, figures = report.settings, report.figures
    load = (
        f"{settings.saturate} workers back to back"
        if settings.saturate
        else f"{settings.rate:g} cycles/s with {settings.open_branches:,} open branches"
    )
    delays = {
        "merge": figures.whole.merge,
        "  clean": figures.clean_merges,
        "  overlapping": figures.overlapping_merges,
        "cycle": figures.whole.cycle,
    }
    delays |= {f"  {kind} cycles": each for kind, each in figures.kinds.items()}
    delays |= {f"  step: {step.replace('_', ' ')}": each for step, each in figures.steps.items()}
    counts = ", ".join(f"{count:,} {name.replace('_', ' ')}" for name, count in figures.counts.items())
    lines = [
        f"run          {settings.run}: {load} for {settings.seconds:g} s, "
        f"from {settings.machines} x {settings.processes} processes",
        f"data         {settings.rows:,} rows at the start, "
        f"ids {settings.ids}, {settings.payload_bytes:,}-byte payloads, "
        f"{settings.batch_rows:,} samples a cycle, mix {settings.mix}, trunks {settings.trunks}",
        f"{'delays, ms':<22}{'p50':>9}{'p99':>9}{'max':>9}",
        *(_delay_line(name, each) for name, each in delays.items()),
        *(_lab_lines(figures.lab_day) if figures.lab_day else []),
        f"first fifth  {_period_text(figures.first_fifth)}",
        f"last fifth   {_period_text(figures.last_fifth)}",
        f"longest gap  {figures.longest_gap_ms:,.0f} ms between answers",
        *_cost_lines(figures.costs),
        f"in all       {counts}",
        f"checked      the logs and counts of {len(report.checked)} of {settings.trunks + 1} refs "
        f"(trunks and a pin), and every cell in {report.rows_scanned:,} of their {report.rows_held:,} rows",
        *(f"WRONG        {problem}" for problem in report.problems),
        f"{headline(figures)}, {'WRONG ANSWERS' if report.problems else 'no wrong answer'}",
    ]
    return "\n".join(lines)


def _delay_line(name: str, delays: Delays) -> str:
    return f"{name:<22}{delays.p50_ms:>9,.1f}{delays.p99_ms:>9,.1f}{delays.max_ms:>9,.1f}"


def _lab_lines(day: LabDay) -> list[str]:
    lines = [
        _delay_line("clean cycle, quiet", day.clean.quiet),
        _delay_line("clean cycle, busy", day.clean.busy),
    ]
    for number, team in enumerate(day.teams, 1):
        quiet = f"  {team.busy_cycles:,} cycles; quiet p99 {team.quiet.p99_ms:,.1f}"
        lines.append(_delay_line(f"  team {number}", team.busy) + quiet)
    for kind, each in day.neighbours.items():
        rate = f", {each.bytes_per_second / 1e6:,.1f} MB/s" if each.bytes_per_second else ""
        stopped = f", {each.stopped} STOPPED" if each.stopped else ""
        lines.append(
            _delay_line(kind.replace("-", " "), each.step) + f"  {each.steps:,} steps{rate}{stopped}"
        )
    return lines


def _period_text(period: Period) -> str:
    return (
        f"{period.cycles_per_second:.1f} cycles/s, merge p50 {period.merge.p50_ms:,.0f} and p99 "
        f"{period.merge.p99_ms:,.0f} ms, cycle p99 {period.cycle.p99_ms:,.0f} ms, "
        f"backlog {period.backlog:,} at its end"
    )


def _cost_lines(costs: Costs) -> list[str]:
    lines = [
        f"client/cycle {costs.client_cpu_ms:.1f} ms CPU (and {costs.generator_cpu_ms:.1f} ms to generate), "
        f"{costs.sent_bytes / 1e3:,.0f} kB sent for {costs.arrow_bytes / 1e3:,.0f} kB of Arrow data"
    ]
    if server := costs.server:
        lines.append(
            f"server/cycle {server.cpu_ms:.1f} ms CPU, {server.written_bytes / 1e3:,.0f} kB written, "
            f"{server.stored_bytes / 1e3:,.0f} kB stored, over {server.nodes} nodes; "
            f"the largest ends with {server.largest_rss_bytes / 1e9:.2f} GB of memory"
        )
        roles = ", ".join(f"{role} {ms:.1f}" for role, ms in server.cpu_ms_by_role.items() if ms >= 0.05)
        wire = server.wire
        lines += [
            f"server/role  ms CPU a cycle: {roles}",
            f"wire/cycle   {wire.packets:,.1f} packets, {wire.bytes / 1e3:,.0f} kB; "
            f"among servers, {wire.sends:,.1f} sends and {wire.round_trips:,.1f} round trips",
        ]
        if server.left_out:
            lines.append(
                f"TOO LOW      those lines leave out {', '.join(server.left_out)}, which restarted or gave no usage"
            )
    else:
        lines.append("server/cycle not measured: no node gave its usage at both ends of the window")
    return lines
