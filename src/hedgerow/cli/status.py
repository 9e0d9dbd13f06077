"""`hedgerow status`."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from typing import Any

import click

from hedgerow import NotFound, Store, Unauthorized
from hedgerow.cli.options import json_option, store_option
from hedgerow.cli.output import echo_json, echo_table, exact, safe

NODE_HEADINGS = "NODE", "ZONE", "STATE", "STORED", "FREE", "MEMORY", "MISSING", "INDEX", "QUEUED"
_BRANCHES_SHOWN = 20


@click.command()
@click.argument("refs", nargs=-1)
@store_option
@json_option
def status(store: Store, refs: tuple[str, ...], as_json: bool) -> None:
    """Show the nodes, the enrichment runs under way, and the coverage of each key on REFS.

    By default, REFS are the branches that are being enriched, and the first 20 with no slash in their name.

    A zone counts as failed while any node that it needs is not `up`. No failure is allowed while nodes differ
    on the bucket's endpoint, or while an object has no intact copy. Lost audio stops counting once `check`
    finds that no branch or pin shows it. Only `check` finds losses in a bucket.

    It waits at most 3 s for silent nodes. Each node then has 5 s to reach the other nodes' ports and the
    bucket.

    `--json` and `store.status()` give `nodes`, `move`, `survives` and `spare_failures`, which is negative
    once too many nodes have failed. `version` is the cluster's, and `clients` gives each token's releases in
    the last hour, as far as the running nodes saw. Each node also has `release`, `cpu_seconds`,
    `written_bytes`, `sent`, `cpu_by_role`, `restarts`, `waiting_for`, `membership`, `same_file`, the roles
    that are `stopped`, and the addresses that it `cannot_reach`. A figure is null if the node lacks that role
    or did not answer.
    """
    cluster = store.status()
    if cluster["nodes"] and not as_json:
        _echo_cluster(cluster)
    runs = store.enrichments()
    coverage = {ref: _coverage(store, ref) for ref in refs}
    if not refs and cluster.get("spare_failures", 0) >= 0:
        trunks = list(islice(_trunks(store), _BRANCHES_SHOWN))
        for ref in dict.fromkeys([*trunks, *(run.trunk for run in runs)]):
            with suppress(NotFound, Unauthorized):  # It has been deleted since, or is restricted.
                coverage[ref] = _coverage(store, ref)
    if as_json:
        echo_json({**cluster, "runs": runs, "coverage": coverage})
        return
    covered = [
        (exact(ref), exact(key), f"{count:,}", f"{it['rows']:,}", f"{count * 1000 // it['rows'] / 10:.1f}%")
        for ref, it in coverage.items()
        for key, count in it["keys"].items()
        if it["rows"]
    ]
    if covered:
        echo_table(["REF", "KEY", "DONE", "ROWS", "COVERAGE"], covered)
        click.echo()
    if runs:
        echo_table(
            ["ENRICHING", "PRODUCER", "KEYS", "WORKERS", "LEASED", "FAILED"],
            [
                (
                    exact(run.trunk) + " (filtered)" * run.filtered,
                    exact(run.producer),
                    ",".join(map(exact, run.keys)),
                    *(f"{count:,}" for count in (run.workers, run.leased, run.failed)),
                )
                for run in runs
            ],
        )
    else:
        click.echo("No enrichment is under way.")


def _trunks(store: Store) -> Iterator[str]:
    """The branches with no slash in their name. It leaps over the many that jobs keep under one prefix."""
    from hedgerow.service import messages  # It loads Arrow, which `--help` does without.

    after = ""
    while page := store.session.call(messages.ListRefs(after, with_state=False)):
        yield from (ref.name for ref in page if ref.kind == "branch" and "/" not in ref.name)
        prefix, _, rest = (after := page[-1].name).partition("/")
        after = max(after, prefix + "/~") if rest else after


def _coverage(store: Store, ref: str) -> dict[str, Any]:
    snapshot = store.snapshot(ref)
    return {"rows": snapshot.count(), "keys": snapshot.keys()}


def _echo_cluster(cluster: dict[str, Any]) -> None:
    echo_table(NODE_HEADINGS, node_rows(cluster["nodes"]))
    click.echo("\n".join(cluster_notes(cluster)) + "\n")


def node_rows(nodes: list[dict[str, Any]]) -> list[tuple[str, ...]]:
    return [
        (
            node["name"],
            node["zone"],
            _state(node) + f" ({node['membership']})" * (node["membership"] != "active"),
            *(_size(node[figure]) for figure in ("stored_bytes", "disk_free_bytes", "rss_bytes")),
            _count(node["missing_copies"]),
            _count(node["index_position"]),
            _count(None if node["queues"] is None else sum(node["queues"].values())),
        )
        for node in nodes
    ]


def cluster_notes(cluster: dict[str, Any]) -> Iterator[str]:
    nodes, spare = cluster["nodes"], cluster["spare_failures"]
    for node in nodes:
        if node["refs_leading"]:
            held = f"{node['refs_keys']:,} keys at revision {node['refs_revision']:,}"
            yield f"{node['name']} leads the refs: {held}."
            if node["refs_away"]:
                yield f"The others can restart without {', '.join(node['refs_away'])}."
    for node in nodes:
        if node["waiting_for"]:
            yield safe(f"{node['name']} is waiting for {node['waiting_for']}")
        if node["cannot_reach"]:
            yield safe(f"{node['name']} cannot reach {', '.join(node['cannot_reach'])}.")
    if others := [node["name"] for node in nodes if node["same_file"] is False]:
        yield f"Started with another bucket or endpoint than the node that answers: {', '.join(others)}."
    if ruined := max((node["beyond_repair"] or 0) - (node["only_in_history"] or 0) for node in nodes):
        yield f"Every copy of {ruined:,} or more objects is damaged or gone: run `hedgerow check`."
    if past := max(node["only_in_history"] or 0 for node in nodes):
        yield f"{past:,} or more objects are gone. At the last `check`, only earlier commits needed them."
    if "version" in cluster:
        yield from _release_notes(cluster)
    if cluster.get("kept"):
        yield safe(f"Note: {cluster['kept']}.")
    if cluster.get("move"):
        yield safe(cluster["move"])
    yield f"When all are up: {cluster['survives']}"
    if spare < 0 and all(_state(node) in ("up", "repairing") for node in nodes):
        yield "Too many nodes are catching up: stop none until they are up."
    elif spare < 0:
        yield "Too many nodes have failed: some or all requests wait until they are back."
    else:
        yield f"The cluster can take {spare} more failure{'s' * (spare != 1)}."


def _release_notes(cluster: dict[str, Any]) -> Iterator[str]:
    names = defaultdict(list)
    for node in cluster["nodes"]:
        if node["release"]:
            names[node["release"]].append(node["name"])
    running = (f"{it} on {', '.join(names[it])}" if len(names) > 1 else it for it in sorted(names))
    yield safe(f"The cluster is at version {cluster['version']}, and runs {', and '.join(running)}.")
    for token, releases in cluster["clients"].items():
        if others := [it for it in releases if names.keys() != {it}]:
            yield safe(f"The token {token} has clients of {', '.join(others)}.")


def _state(node: dict[str, Any]) -> str:
    faults = {
        "disk full": node["full"],
        "repairing": node["whole"] is False or (node["missing_copies"] or 0) > (node["beyond_repair"] or 0),
        "indexing": node["indexing"],
        "refs stopped": node["refs_serving"] is False,
        "partly cut off": node["cannot_reach"],
        "no bucket": node["reaches_bucket"] is False,
    } | {f"{role} stopped": True for role in node["stopped"]}
    return ", ".join(fault for fault, present in faults.items() if present) or "up" if node["up"] else "DOWN"


def _size(size_bytes: int | None) -> str:
    return "-" if size_bytes is None else f"{size_bytes / 1e9:,.2f} GB"


def _count(count: int | None) -> str:
    return "-" if count is None else f"{count:,}"
