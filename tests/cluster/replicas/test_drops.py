from pathlib import Path

from hedgerow.cluster.replicas.repair.catalog import Drops


def test_two_processes_can_leave_orders_at_once(tmp_path, monkeypatch):
    def overtaken(draft, target):
        monkeypatch.undo()
        Drops(tmp_path).order(2, ["b"])
        draft.replace(target)

    monkeypatch.setattr(Path, "replace", overtaken)
    Drops(tmp_path).order(2, ["a"])
    assert sorted(Drops(tmp_path).take(2)) == ["a", "b"]
