"""Ctrl-C at any point of a call leaves a folder's loop running, so that a notebook can go on."""

import subprocess
import sys

import pytest

PROGRAM = """
import itertools, os, sys, threading, time
import hedgerow
from hedgerow.folder import embedded

store = hedgerow.connect(sys.argv[1])
store.create_branch("main")

def interrupt_at(wanted, call):
    points = itertools.count()

    def interrupt(frame, event, _):  # Python handles a signal as a function begins, and after one in C.
        if event in ("call", "c_return") and next(points) == wanted:
            raise KeyboardInterrupt

    try:
        sys.setprofile(interrupt)
        call()
    except (KeyboardInterrupt, RuntimeError):  # `threading` turns some into the latter.
        pass
    sys.setprofile(None)
    return next(points) > wanted

def require(call, point):
    (asking := threading.Thread(target=call, daemon=True)).start()
    asking.join(30)
    if asking.is_alive():
        print("no answer after an interrupt at point", point, flush=True)
        os._exit(1)

for point in itertools.count():
    if sys.argv[2] == "call":
        was_reached = interrupt_at(point, store.branches)
        require(lambda: (store.branches(), store.branches()), point)
    elif sys.argv[2] == "reading ahead":
        from hedgerow.client.reading import streams
        from hedgerow.util.threads import Pool

        pool = Pool(2)
        streams._threads = lambda *_: pool
        was_reached = interrupt_at(point, lambda: list(streams.prefetch(time.sleep, [0.002] * 4)))
        require(lambda: (list(streams.prefetch(int, range(4))), pool.shutdown()), point)
    else:
        was_reached = interrupt_at(point, lambda: embedded.event_loop(-point))
        loop, ran = embedded.event_loop(-point), threading.Event()
        loop.call_soon_threadsafe(lambda loop=loop, ran=ran: (ran.set(), loop.stop()))
        require(ran.wait, point)
    if not was_reached:
        print(point)
        break
"""


@pytest.mark.parametrize("during", ["call", "reading ahead", "start of the loop"])
def test_the_next_call_is_answered(tmp_path, during):
    done = subprocess.run([sys.executable, "-c", PROGRAM, tmp_path, during], capture_output=True, text=True)
    assert done.returncode == 0, (done.stdout, done.stderr)
    assert int(done.stdout) > 30
