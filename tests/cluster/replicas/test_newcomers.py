"""Objects, while some nodes' cluster files lack some machines."""

import pytest
from replica_rig import with_rig


@pytest.mark.parametrize(
    "old, added",
    [("a1", "a2 a3 a4 a5"), ("a1 b1 c1", "a2 b2 c2"), ("a1 b1 c1 d1 e1", "a2 a3 a4 b2 c2 d2 e2")],
)
@with_rig
async def test_the_rest_of_a_zone_stands_in_for_its_newcomers(rig, old, added):
    rig.describe(old)
    await rig.start()
    await rig.settled()
    with_old_file = rig.objects
    rig.describe(f"{old} {added}")
    for name in added.split():
        (rig.folder / name).mkdir()
        (rig.folder / name / "newcomer").touch()
    await rig.start(added)
    stored = await rig.fill(40)
    rig.objects = rig.objects_on("a2")
    stored |= await rig.fill(40)
    assert [await with_old_file.get(name) for name in stored] == [*stored.values()]


@with_rig
async def test_a_node_with_the_old_file_does_not_call_lost_what_has_moved(rig):
    rig.describe("a1")
    with_old_file = rig.objects
    rig.describe("a1 a2")
    await rig.start()
    stored = await rig.fill(20)
    assert rig.held("a2") - rig.held("a1")
    assert not any(it.is_gone for it in (await with_old_file.verify_copies(list(stored))).values())
