"""The result of a run, and its text."""

import msgspec

from hedgerow.bench.figures import Costs, Delays, Figures, LabDay, Period
from hedgerow.bench.settings import Settings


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
        f"first fifth  {_period(figures.first_fifth)}",
        f"last fifth   {_period(figures.last_fifth)}",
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


def _period(period: Period) -> str:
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
