"""The simulator's members on the real `Files`. Each start loads them, and they must agree with the simulated disk."""

from journal_world import EMPTY, Disk

from hedgerow.cluster.journal.consensus.chain import BLANK
from hedgerow.cluster.journal.consensus.files import Files, Image
from hedgerow.cluster.journal.consensus.member import Member
from hedgerow.cluster.journal.consensus.messages import Write


class Filed:
    """Members write checkpoints at any time. A crash may leave one unfinished, and tear the last write."""

    def __init__(self, folder, *args):
        self._folder = folder
        self._files, self._folders, self._mirrored, self._unfinished = {}, {}, {}, {}
        super().__init__(*args)

    def close(self):
        for files in self._files.values():
            files.close()

    def _load(self, node):
        if node in self._files:
            self._files[node].close()
        self._unfinished.pop(node, None)
        if self._mirrored.get(node) is not node.disk:
            self._lay_out(node)
        elif (paths := sorted(self._folders[node].glob("batches-*"))) and self.random.random() < 0.3:
            paths[-1].write_bytes((whole := paths[-1].read_bytes()) + whole[: self.random.randint(1, 20)])
            self.seen["torn"] += 1
        saved = (files := Files(self._folders[node])).load()
        self._files[node] = files
        assert not files.damage or node.disk.position == BLANK, files.damage
        assert _contents(saved) == _contents(node.disk.load()), "the files differ from what was written"
        return saved

    def _lay_out(self, node):
        """A disk that was harmed, or put back, gets a new folder."""
        disk = self._mirrored[node] = node.disk
        self._folders[node] = self._folder / f"{node.name}{next(self._numbers)}"
        if disk is not EMPTY:
            files = Files(self._folders[node])
            files.replace_all(disk.standing, disk.position, disk.rows, [], disk.voters, disk.ancestry)
            files.write([Write(None, disk.standing, list(disk.batches), disk.committed, [])])
            files.close()

    def _synced(self, node, count):
        if (files := self._files[node]).damage:
            files.replace_all(EMPTY.standing, BLANK, {}, [])
        files.write(node.writes[:count])
        super()._synced(node, count)
        self._mirrored[node] = node.disk

    def _tick(self, node):
        member, replica = node.member, node.member.replica
        if node in self._unfinished and self.random.random() < 0.3:
            self._files[node].finish_checkpoint(*self._unfinished.pop(node))
            self.seen["checkpoints"] += 1
        is_idle = not (node.writes or replica._held or node in self._unfinished or self._files[node].damage)
        if is_idle and self.random.random() < 0.1:
            chain, applied, rows = replica.chain, member.applied, member.table.rows()
            batches = chain.between(applied, chain.tail)
            descent = chain.change_at(applied).voters, chain.ancestry_at(applied)
            generation = self._files[node].begin_checkpoint(replica.standing, applied, batches)
            self._unfinished[node] = generation, applied, Image.of(rows, *descent)
            disk = Disk(replica.standing, applied, rows, tuple(batches), applied, *descent)
            node.disk = self._mirrored[node] = disk
        super()._tick(node)


def _contents(saved):
    chain, table = saved.chain, Member("", (), 0, saved._replace(rows=dict(saved.rows))).table
    return (
        saved.standing,
        chain.committed,
        chain.tail,
        chain.voters,
        chain.ancestry_at(chain.tail),
        table.rows(),
    )
