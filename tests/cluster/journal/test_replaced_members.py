"""A zone's member runs on with its old cluster file, or boots again, after another machine has taken its place."""

import signal

from msgspec.structs import replace
from refs_rig import eventually, with_rig

from hedgerow.cluster.journal.machines import Machines
from hedgerow.cluster.journal.protocol import GREETING, Greeting
from hedgerow.cluster.settings import config

DISPLACED = "zone1 to have one member"


async def move_the_member_without_telling_a(rig):
    """Returns the file that `a` still has. It names `a`, and the others' names `d`."""
    await rig.serve("abc")
    await rig.write(5)
    old, rig.file = rig.file, rig.file.with_name("new.toml")
    rig.file.write_text(old.read_text())
    rig.edit('name = "d"\n', 'name = "d"\nrefs = true\n')
    for name in "bc":
        rig.kill(name)
        await rig.serve(name)
    rig.start("d")

    async def one_gives_way():
        """It is `d`, unless `a` is starved for a moment."""
        return [(await rig.member(name)).is_displaced for name in "ad"].count(True) == 1

    await eventually(one_gives_way)
    rig.refs = rig.connect("b")
    return old


async def all_have_turned_to_d(rig):
    """A member turns only at the next greeting, up to a second later. Until then it could seat `a` again."""
    stranger = Greeting(replace(rig.cluster.node("a"), host="127.0.0.9"), 1)

    async def have_turned():
        heard = [await GREETING.call(rig.peers, rig.cluster.node(name), stranger) for name in "bc"]
        return [node.name for node in heard] == ["d", "d"]

    await eventually(have_turned)


@with_rig("abcd")
async def test_a_member_that_wakes_beside_its_successor_does_not_vote(rig):
    await move_the_member_without_telling_a(rig)
    await rig.write(5)
    rig.signal("a", signal.SIGSTOP)
    await rig.serve("bcd")
    await all_have_turned_to_d(rig)
    await rig.write(5)
    rig.signal("cd", signal.SIGSTOP)
    rig.signal("a", signal.SIGCONT)
    await rig.waits("a", f"{DISPLACED}: d,")
    await rig.waits("b", "no quorum")
    rig.signal("cd", signal.SIGCONT)
    await rig.serve("bcd")
    await rig.write(5)
    await rig.check("bcd")


@with_rig("abcd")
async def test_a_removed_member_that_boots_does_not_take_the_place_of_its_successor(rig):
    old = await move_the_member_without_telling_a(rig)
    rig.kill("a")
    await rig.serve("bcd")

    async def all_know_its_seat():
        return len({(await rig.member(name)).term for name in "bcd"}) == 1

    await eventually(all_know_its_seat)
    await all_have_turned_to_d(rig)
    rig.kill("d")
    new, rig.file = rig.file, old
    rig.start("a")
    await rig.waits("a", f"{DISPLACED}: d,")
    await rig.write(5)
    assert not (await rig.member("a")).is_voter
    rig.file = new
    await rig.serve("bcd")
    await rig.check("bcd")


def test_which_machine_stands_for_a_zone(tmp_path):
    named, stranger, new = config.parse(
        "zones = 1\n" + "".join(f'[[nodes]]\nhost = "{h}"\n' for h in "abc"), tmp_path
    ).nodes
    silent = set()
    machines = Machines([named], silent.__contains__)
    assert machines.greeted(Greeting(new, 0), 5) == named
    assert machines.greeted(Greeting(stranger, 5), 5) is None
    assert machines.greeted(Greeting(named, 3), 5) == stranger
    silent.add(stranger)
    assert machines.greeted(Greeting(named, 3), 5) is None
    silent.add(named)
    assert machines.greeted(Greeting(stranger, 5), 7) == named
    assert machines.greeted(Greeting(new, 0), 7) is None
    assert machines.stands_for("zone1", new.address("journal"))
    assert not machines.stands_for("zone1", named.address("journal"))
