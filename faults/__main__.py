"""The commands: `work` against any store, and `run` for a whole test on this machine."""

import contextlib
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import msgspec

from faults import failed_syncs, injections, network, thin_disks, trial
from faults.client import Target
from faults.clusters import IsolatedCluster, LoopbackCluster
from faults.loads import Loads, judge
from faults.upheavals import REBUILD, SOON_DEAD

Command = Callable[..., Any]
FOLDER = click.Path(file_okay=False, path_type=Path)


def store_options(command: Command) -> Command:
    command = click.option("--ca-file", envvar="HEDGEROW_CA", help="The cluster's certificate.")(command)
    command = click.option("--token", envvar="HEDGEROW_TOKEN")(command)
    return click.option("--store", required=True, help="A URL with every node's address, or a folder.")(
        command
    )


def load_options(command: Command) -> Command:
    for option in (
        click.option("--processes", default=2, help="How many processes run those cycles."),
        click.option("--rows", default=1000, help="Samples in each of those cycles."),
        click.option(
            "--rate", default=33.0, help="Cycles a second into one trunk, beside the contending clients."
        ),
        click.option(
            "--audit/--no-audit", "with_audit", default=True, help="Also run the audit's load and checks."
        ),
        click.option("--seed", default=0),
        click.option("--seconds", default=60.0),
    ):
        command = option(command)
    return command


@click.group(context_settings={"show_default": True})
def main() -> None:
    """Test hedgerow's promises while machines fail."""


@main.command()
@store_options
@load_options
@click.option("--record", required=True, type=FOLDER, help="A new folder.")
@click.option("--settle", default=180.0, help="Seconds after the load within which every node is back.")
def work(
    store: str, token: str | None, ca_file: str | None, record: Path, settle: float, **load: Any
) -> None:
    """Put a store under load while someone else injects faults, and check the record."""
    record.mkdir(parents=True)
    target = Target(store, token, ca_file)
    with Loads(target, record, **load) as loads:
        click.echo("LOAD STARTED")
        loads.wait()
    click.echo("LOAD ENDED")
    if not target.is_whole_within(settle):
        click.echo(f"The store is not whole after {settle} s: {target.status()}")
    verdict = loads.judge(target)
    click.echo(verdict)
    sys.exit(not verdict.clean)


@main.command()
@store_options
@click.argument("record", type=FOLDER)
def check(store: str, token: str | None, ca_file: str | None, record: Path) -> None:
    """Check a record again, with the store as it is now. Run it where the record was made."""
    verdict = judge(Target(store, token, ca_file), record)
    click.echo(verdict)
    sys.exit(not verdict.clean)


@main.command()
@load_options
@click.option("--nodes", type=click.IntRange(3, 31), default=3)
@click.option("--zones", type=click.IntRange(3), help="Declare so many. Default: each node is one.")
@click.option("--upheavals", is_flag=True, help="Change machines, and lose whole minorities.")
@click.option("--spares", default=2, help="How many more machines the upheavals may add.")
@click.option("--loopback", is_flag=True, help="Use `hedgerow cluster up`: no partitions and no full disks.")
@click.option("--only", multiple=True, help="A kind of fault, as the summary names it. Default: all.")
@click.argument("folder", type=FOLDER)
def run(
    nodes: int,
    zones: int | None,
    upheavals: bool,
    spares: int,
    loopback: bool,
    only: tuple[str, ...],
    folder: Path,
    **load: Any,
) -> None:
    """Start a cluster in a new FOLDER, inject faults under load, and check the record."""
    if loopback and nodes not in (3, 5):
        raise click.ClickException("--loopback takes 3 or 5 nodes")
    if loopback and (upheavals or zones):
        raise click.ClickException("--loopback takes neither --upheavals nor --zones")
    if not loopback:
        if not network.available():
            raise click.ClickException("this user cannot make network namespaces; try --loopback")
        network.enter()
        for lacking, package in injections.lacking_tools().items():
            click.echo(f"Leaving out '{lacking}', which needs {package}.")
    folder.mkdir(parents=True)
    home = folder.resolve() / "cluster"
    cluster = (
        LoopbackCluster(home, nodes)
        if loopback
        else IsolatedCluster(home, nodes, zones or nodes, spares * upheavals, SOON_DEAD * (REBUILD in only))
    )
    with contextlib.closing(cluster):
        verdict, summary = trial.run(cluster, folder, only, upheavals, **load)
    click.echo(f"{verdict}\n{summary}")
    sys.exit("\n".join(summary.failures[:3]) or (3 if summary.slow() or summary.holds else 0))


@main.command()
@click.option("--nodes", type=click.Choice([0, 1, 3, 5]), default=0, help="With 0 the store is a folder.")
@click.option("--rounds", default=2)
@click.option("--seed", default=0)
@click.argument("folder", type=FOLDER)
def syncs(nodes: int, rounds: int, seed: int, folder: Path) -> None:
    """Make a store in a new FOLDER, fail its syncs under load, cut the power, and check the record."""
    if not thin_disks.available():
        raise click.ClickException("this user cannot mount ext4 on a loop device")
    network.enter(network.AS_THIS_USER)
    verdict = failed_syncs.Trial(folder.resolve(), nodes, seed).run(rounds)
    click.echo(verdict)
    sys.exit(not verdict.clean)


@main.command()
@click.argument("folders", type=FOLDER, nargs=-1)
def tally(folders: tuple[Path, ...]) -> None:
    """Add up the summaries of several runs."""
    total = trial.Summary()
    for folder in folders:
        total.add(msgspec.json.decode((folder / "summary.json").read_bytes(), type=trial.Summary))
    click.echo(total)


if __name__ == "__main__":
    main()
