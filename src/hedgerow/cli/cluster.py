"""Commands that set up, start, change and stop clusters and nodes."""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING

import click

from hedgerow.api.hosts import DEFAULT_PORT
from hedgerow.api.release import VERSIONS
from hedgerow.cli.failure import leave_ctrl_c_to_asyncio
from hedgerow.cluster import local
from hedgerow.cluster.map.changes import WeakerPromise, coded_from_the_start
from hedgerow.cluster.map.cluster_file import first_map
from hedgerow.cluster.map.record import survives
from hedgerow.cluster.node import operator
from hedgerow.cluster.node.supervisor import run_node
from hedgerow.cluster.settings import config, setup
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.errors import InvalidInput

if TYPE_CHECKING:
    from hedgerow.cluster.machines import Machines

folder_argument = click.argument("folder", metavar="DIR", type=click.Path(file_okay=False, path_type=Path))
file_argument = click.argument("cluster_file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
zones_option = click.option(
    "--zones",
    type=click.IntRange(1),
    help="An odd number of groups, whose nodes may fail together. Default: the most that fit.",
)
wait_option = click.option("--no-wait", is_flag=True, help="Return once the change is recorded.")


@click.group()
def cluster() -> None:
    """Set up, start, change and stop a cluster."""


@cluster.command()
@folder_argument
@click.option("--nodes", type=click.IntRange(1), help="How many nodes a new cluster has. Default: 3.")
@click.option("--cores", type=click.IntRange(1), help="For each node. Default: an equal share of them all.")
@zones_option
@click.option(
    "--host", metavar="ADDRESS", help="Also serve other machines, with TLS, at this name or address."
)
def up(folder: Path, nodes: int | None, cores: int | None, zones: int | None, host: str | None) -> None:
    """Start or restart a cluster on this machine.

    `--host` is remembered. To add or change it later, run `cluster down` first. It waits up to 10 s for the
    nodes to be whole.
    """
    description = local.up(folder, nodes, cores, zones, host)
    repairing = local.await_whole(folder)
    started = config.load(folder / setup.CLUSTER_FILE)
    click.echo(f"Serving at {description['url']}")
    click.echo(f"The token is in {Secrets(started.secrets).admin_token_path}")
    if started.tls:
        click.echo(f"Clients need a copy of {description['ca_file']}, named in HEDGEROW_CA")
    click.echo(
        f"{survives(local.current_map(folder), bool(started.s3))} All of its nodes are on this machine."
    )
    if repairing:
        click.echo(f"Still repairing, and counted as failed until that ends: {', '.join(repairing)}")


@cluster.command()
@folder_argument
@click.argument("name")
def start(folder: Path, name: str) -> None:
    """Start one stopped node again, whatever state its folder is in."""
    waiting_for = local.start(folder, name)
    click.echo(f"{name} is running, and waiting for {waiting_for}" if waiting_for else f"{name} is serving.")


@cluster.command()
@folder_argument
@click.argument("names", nargs=-1)
@click.option(
    "--timeout",
    type=click.FloatRange(0),
    default=300,
    show_default=True,
    metavar="SECONDS",
    help="How long each node may take to catch up.",
)
def restart(folder: Path, names: tuple[str, ...], timeout: float) -> None:
    """Restart this machine's nodes one at a time, while the cluster serves.

    It stops none that the cluster cannot spare, unless the cluster survives no failure anyway. It gives up if
    a node does not come back, or takes over `--timeout` (300 s) to catch up. It refuses nodes of 0.8.0:
    upgrade those together.
    """
    from hedgerow.cluster import upgrades  # `hedgerow node` does without NumPy and Arrow.

    leave_ctrl_c_to_asyncio()
    upgrades.restart(folder, names, timeout, click.echo)


@cluster.command()
@folder_argument
def finalize(folder: Path) -> None:
    """End an upgrade: let the nodes use what their release has added. None can then go back."""
    from hedgerow.cluster import upgrades  # `hedgerow node` does without NumPy and Arrow.

    leave_ctrl_c_to_asyncio()
    is_raised = asyncio.run(upgrades.finalize(local.Local(folder.resolve()).cluster))
    click.echo(f"The cluster is {'now' if is_raised else 'already'} at version {VERSIONS[-1]}.")


@cluster.command()
@folder_argument
def down(folder: Path) -> None:
    """Stop every node of a cluster on this machine."""
    local.down(folder)


@cluster.command()
@folder_argument
@click.argument("hosts", nargs=-1, required=True)
@zones_option
@click.option("--data", default=config.DEFAULT_DATA, show_default=True, help="Each machine's data folder.")
@click.option("--cores", type=click.IntRange(1), help="For each node. Default: all of its machine's.")
@click.option("--port", type=int, help=f"The first of each node's ports. Default: {DEFAULT_PORT}.")
def init(
    folder: Path, hosts: tuple[str, ...], zones: int | None, data: str, cores: int | None, port: int | None
) -> None:
    """Write the cluster file and secrets for separate machines."""
    settings = {"data": data, "cores": cores, "port": port}
    made = setup.create(folder, settings, [{"host": host} for host in hosts], zones)
    secrets = Secrets(made.secrets)
    click.echo(f"Copy {folder} to each machine, keeping its permissions, and run there:")
    click.echo(f"  hedgerow node {folder / setup.CLUSTER_FILE} HOST")
    click.echo(f"Clients use {setup.client_url(made.nodes)}")
    click.echo(f"with the token in {secrets.admin_token_path} and the certificate {secrets.ca_path}")
    click.echo(survives(coded_from_the_start(first_map(made))))


@cluster.command()
@click.argument("cluster_file", type=click.Path(exists=True, path_type=Path))
def found(cluster_file: Path) -> None:
    """Start a new cluster's store, once, where its nodes may not do so unasked.

    CLUSTER_FILE may also be its folder. Never run this from a script that starts nodes.

    Run it on a machine that has the cluster's folder and reaches the nodes. It refuses if a disk, or
    `secrets/founded` in any copy of the secrets that it sees, shows an earlier founding. So keep that folder.
    """
    described = config.load(cluster_file / setup.CLUSTER_FILE if cluster_file.is_dir() else cluster_file)
    leave_ctrl_c_to_asyncio()
    asyncio.run(operator.found(described, click.echo))
    click.echo(
        "The cluster is founded. Delete secrets/new-cluster from whatever the nodes' secrets are made from."
    )


@cluster.command()
@folder_argument
@click.argument("hosts", nargs=-1)
@click.option("--nodes", type=click.IntRange(1, 200), help="Start so many more nodes on this machine.")
@click.option("--zone", help="Theirs, if the cluster has declared zones. Default: the smallest.")
@wait_option
def add(folder: Path, hosts: tuple[str, ...], nodes: int | None, zone: str | None, no_wait: bool) -> None:
    """Add machines, and move their share of the data to them."""
    if bool(hosts) == bool(nodes):
        raise click.UsageError("Give either HOSTS or --nodes.")
    _change(folder, no_wait, lambda machines: machines.add(hosts, nodes or 0, zone))


@cluster.command()
@folder_argument
@click.argument("names", nargs=-1, required=True)
@click.option("--yes", is_flag=True, help="Even if the cluster then survives fewer failures.")
@wait_option
def retire(folder: Path, names: tuple[str, ...], yes: bool, no_wait: bool) -> None:
    """Move all off these nodes, living or dead, and take them out.

    If a node dies while it retires, run this again, and the move goes on without it. A retired node's folder
    is refused from then on, but with an empty one it can be added again.
    """
    try:
        _change(folder, no_wait, lambda machines: machines.retire(names, yes))
    except WeakerPromise as error:
        raise InvalidInput(f"{error}. To go on, give --yes") from None


@cluster.command()
@folder_argument
@click.argument("name")
@click.option("--host", help="That of the new machine. Default: the dead one's.")
@wait_option
def replace(folder: Path, name: str, host: str | None, no_wait: bool) -> None:
    """Put an empty node in the place of a dead one."""
    _change(folder, no_wait, lambda machines: machines.replace(name, host))


@cluster.command()
@folder_argument
@click.option("--yes", is_flag=True, help="Do not ask.")
def accept_loss(folder: Path, yes: bool) -> None:
    """End a move that waits for data which only retired or replaced nodes may have, and give that up.

    If the node's disk still exists but its successor has its address, do this instead, one node at a time:
    stop the successor, put the old `objects/` in place of its own, and start it.
    """

    def confirm(loss: str) -> None:
        click.echo(loss)
        if not yes:
            click.confirm("Go on?", abort=True)

    _change(folder, False, lambda machines: machines.accept_loss(confirm))


def _change(folder: Path, no_wait: bool, change: Callable[[Machines], Awaitable[None]]) -> None:
    from hedgerow.cluster.machines import operating  # `hedgerow node` does without NumPy and Arrow.

    async def run() -> None:
        async with operating(folder, click.echo, waits=not no_wait) as machines:
            await change(machines)

    leave_ctrl_c_to_asyncio()
    asyncio.run(run())


@cluster.command()
@file_argument
@click.option("--without", multiple=True, metavar="NAME", help="A node that is gone for now.")
@click.option("--salvage", is_flag=True, help="If most copies are lost, start from the best one left.")
@click.confirmation_option(
    prompt="Writes can be lost if the absent nodes and the old or lost disks are a majority together. Go on?"
)
def recover(cluster_file: Path, without: tuple[str, ...], salvage: bool) -> None:
    """Start refs that are waiting for members or disks that will not return."""
    leave_ctrl_c_to_asyncio()
    asyncio.run(operator.recover(described := config.load(cluster_file), without, salvage))
    if salvage:
        from hedgerow.cluster.node import identity  # `hedgerow node` does without NumPy and Arrow.

        asyncio.run(identity.note_salvage(described))
    click.echo("The refs are serving again. The other members will catch up by themselves.")


@click.command()
@file_argument
@click.argument("name")
def node(cluster_file: Path, name: str) -> None:
    """Run the node NAME of a cluster, until it is told to stop."""
    run_node(cluster_file, name, unlist=lambda ids: local.unlist(cluster_file.parent, ids))
