"""Counts the bytecodes and calls that a real front runs for a clean cycle of 100 rows. It needs no quiet machine.

    python experiments/count_bytecodes.py FOLDER; hedgerow cluster down FOLDER

It starts three nodes in FOLDER, unless they run. For imports and attaches, alone and in lists
of eight, it prints the totals and leaves a report by function and a tree of calls. To resume a coroutine is a call.
Once the cluster has an archive, within minutes, each operation also looks there.
It leaves out the later move of each write's pack, which takes about 2,200 bytecodes, on a timer.
"""

import asyncio
import os
import pickle
import signal
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

ROUNDS = 8


def install(folder):
    """In the template from which the front is forked. One signal starts the count, and the next writes it down."""
    nodes, stack, request = {}, [], [""]

    def on_call(frame, event, argument):
        code = frame.f_code
        if code.co_qualname == "Front._answer":
            request[0] = frame.f_locals["http"].head.path.rpartition("/")[2]
        path = (*(stack[-1][0] if stack else request), f"{Path(code.co_filename).stem}.{code.co_qualname}")
        if code.co_qualname == "Front._answer":
            path = (request[0], *path[1:])
        counts = nodes.setdefault(path, [0, 0])
        counts[1] += 1
        stack.append((path, counts))
        frame.f_trace_opcodes, frame.f_trace_lines = True, False
        return on_step

    def on_step(frame, event, argument):
        if event == "opcode":
            stack[-1][1][0] += 1
        elif event == "return":
            stack.pop()
        return on_step

    def toggle():
        packs = sys.modules["hedgerow.engine.graph.commits"]
        packs._ENOUGH_PACKS = packs._MOST_WAITS = 10**9
        was_counting = sys.gettrace()
        sys.settrace(None)
        (folder / "part").write_bytes(pickle.dumps(nodes))
        (folder / "part").rename(folder / "counts")
        if not was_counting:
            sys.settrace(on_call)
        nodes.clear()
        stack.clear()

    signal.signal(signal.SIGUSR2, lambda *_: asyncio.get_running_loop().call_soon_threadsafe(toggle))


def front_of(folder):
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if path.read_text().split("\0")[-4:-1] == [str(folder / "cluster.toml"), "node1", "front"]:
                return int(path.parent.name)


def take_counts(folder):
    (folder / "counts").unlink(missing_ok=True)
    os.kill(front_of(folder), signal.SIGUSR2)
    while not (folder / "counts").exists():
        time.sleep(0.005)
    return pickle.loads((folder / "counts").read_bytes())


def report(nodes, cycles, file):
    requests, calls, own, inclusive, below = Counter(), Counter(), Counter(), Counter(), Counter()
    for path, (steps, count) in nodes.items():
        requests[path[0]] += steps / cycles
        calls[path[-1]] += count / cycles
        own[path[-1]] += steps / cycles
        inclusive.update(dict.fromkeys(path[1:], steps / cycles))
        below.update({path[: end + 1]: steps / cycles for end in range(len(path))})
    lines = [f"{n:7.0f} {own[name]:6.0f} {calls[name]:5.1f} {name}" for name, n in inclusive.most_common()]
    file.with_suffix(".functions").write_text("\n".join(["   with    own calls", *lines]))
    order = {path: place for place, path in enumerate(below)}
    paths = sorted(below, key=lambda path: [order[path[: end + 1]] for end in range(len(path))])
    file.with_suffix(".tree").write_text(
        "\n".join(
            f"{' ' * len(path)}{path[-1]} {below[path]:.0f} x{nodes.get(path, [0, 0])[1] / cycles:.2g}"
            for path in paths
            if below[path] >= 12
        )
    )
    parts = ", ".join(f"{name} {steps:,.0f}" for name, steps in requests.items() if name)
    print(
        f"{file.name}: {requests.total():,.0f} bytecodes in {calls.total():,.0f} calls ({parts})", flush=True
    )


async def drive(folder, cluster):
    import pyarrow as pa

    from hedgerow.bench.lean import _Connection
    from hedgerow.service import wire
    from hedgerow.service.messages import Attach, CreateRef, DeleteBranch, ImportRows, Merge

    loop, front = asyncio.get_running_loop(), front_of(folder)
    host, port = cluster["nodes"][0]["url"].rpartition("/")[2].split(":")
    links = [await loop.create_connection(_Connection, host, int(port)) for _ in range(8)]

    async def together(calls):
        """The front is stopped while they are sent, so that they reach it as one list."""
        os.kill(front, signal.SIGSTOP)
        for (transport, link), (request, table) in zip(links, calls, strict=False):
            body, link.answer = bytes(wire.encode_request(request, table)), loop.create_future()
            transport.write(
                f"POST {wire.PATH}{type(request).__name__} HTTP/1.1\r\nHost: hedgerow\r\nAuthorization: "
                f"Bearer {cluster['token']}\r\nContent-Length: {len(body)}\r\n\r\n".encode()
                + body
            )
        os.kill(front, signal.SIGCONT)
        for (_, link), (request, _) in zip(links, calls, strict=False):
            outcome = wire.decode(await link.answer, request.answer)[0]
            assert not hasattr(outcome, "error") and getattr(outcome, "added", 100) == 100, outcome

    def fresh():
        return os.urandom(16).hex()

    async def cycles(tables, is_attach):
        names = [f"job/{fresh()}" for _ in tables]
        await together([(CreateRef("branch", name, trunk, op_id=fresh()), None) for name in names])
        if is_attach:
            writes = [Attach(name, "asr", "attach", op_id=fresh()) for name in names]
            tables = [table.select(["id", "seconds"]) for table in tables]
        else:
            writes = [ImportRows(name, op_id=fresh()) for name in names]
        await together(list(zip(writes, tables, strict=True)))
        await together([(Merge(name, trunk, "merge", op_id=fresh()), None) for name in names])
        await together([(DeleteBranch(name, False, op_id=fresh()), None) for name in names])

    def rows():
        others = {"payload": [os.urandom(32)] * 100, "seconds": [1.5] * 100, "language": ["en"] * 100}
        return pa.table({"id": [fresh() for _ in range(100)], **others})

    trunk = f"trunk/{fresh()}"
    await together([(CreateRef("branch", trunk, None, op_id=fresh()), None)])
    take_counts(folder), take_counts(folder)
    for length in 1, 8:
        lists = [[rows() for _ in range(length)] for _ in range(ROUNDS + 2)]
        for kind in "import", "attach":
            for round, tables in enumerate(lists):
                if round == 2:
                    take_counts(folder)
                await cycles(tables, kind == "attach")
            report(take_counts(folder), ROUNDS * length, folder / f"{kind}-{length}")


def main(folder):
    from hedgerow.cluster import local

    folder.mkdir(parents=True, exist_ok=True)
    (folder / "sitecustomize.py").write_text(
        "import sys, pathlib\nif sys.orig_argv[-2:] == ['node1', 'template']:\n"
        "    __import__('count_bytecodes').install(pathlib.Path(__file__).parent)\n"
    )
    os.environ["PYTHONPATH"] = f"{folder}:{Path(__file__).resolve().parent}"
    asyncio.run(drive(folder, local.up(folder, 3, 1)))


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
