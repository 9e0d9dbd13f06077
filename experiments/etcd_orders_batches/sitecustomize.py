"""The journal with etcd ordering every batch, far enough to time it. It has no failover and no recovery.

Python loads this into every process that has this folder on its path, and it changes only the journal's. The leader
puts each batch into etcd. Every member, the leader too, takes it from a watch on its own etcd, syncs it, and tells the
leader, which answers once a majority has. All else is the real journal. etcd does not sync, which favours this side.

    pip install aetcd
    PYTHONPATH=$PWD/experiments/etcd_orders_batches python benchmarks/journal.py FOLDER
"""

import sys

KEY = b"experiment/batch"


def patch():
    import asyncio

    import grpc
    from aetcd import rpc
    from msgspec import msgpack
    from msgspec.structs import replace

    from hedgerow.cluster.journal.consensus.messages import Append, Missed
    from hedgerow.cluster.journal.runner import Runner
    from hedgerow.cluster.settings.secrets import Secrets
    from hedgerow.util.tasks import spawn

    plain_init, plain_send = Runner.__init__, Runner._send

    def init(self, cluster, me, *others):
        plain_init(self, cluster, me, *others)
        secrets = Secrets(cluster.secrets)
        files = secrets.ca_path, secrets.key_path, secrets.certificate_path
        credentials = grpc.ssl_channel_credentials(*(path.read_bytes() for path in files))
        self.etcd = grpc.aio.secure_channel(me.address("etcd"), credentials)
        self.outgoing, self.put_last, self.unordered = asyncio.Queue(), None, []
        self.write_now, self._disk.write = self._disk.write, lambda write: hold(self, write)
        spawn(put_forever(self))
        spawn(watch_forever(self))

    def is_ordinary(self, batches):
        """Elections and their opening batches go the direct way."""
        return self.member.replica.is_voter and batches and all(batch.body for batch in batches)

    def hold(self, write):
        if self.unordered or (self.member.is_serving and is_ordinary(self, write.batches)):
            self.unordered.append(write)
        else:
            self.write_now(write)

    def send(self, zone, message):
        if isinstance(message, Append) and is_ordinary(self, message.batches):
            if (end := message.batches[-1].end) != self.put_last:
                self.put_last = end
                self.outgoing.put_nowait(message)
            if message.round:  # Reads are confirmed directly.
                plain_send(self, zone, replace(message, after=message.committed, batches=()))
        elif not (isinstance(message, Missed) and self.member.replica.is_voter):  # It has overtaken etcd.
            plain_send(self, zone, message)

    async def put_forever(self):
        stub = rpc.KVStub(self.etcd)
        while True:
            appends = [await self.outgoing.get()]
            appends += [self.outgoing.get_nowait() for _ in range(self.outgoing.qsize())]
            request = rpc.PutRequest(key=KEY, value=msgpack.encode((self._zone, appends)))
            await stub.Put(request, wait_for_ready=True)

    async def watch_forever(self):
        watch = rpc.WatchStub(self.etcd).Watch(wait_for_ready=True)
        await watch.write(rpc.WatchRequest(create_request=rpc.WatchCreateRequest(key=KEY, start_revision=1)))
        async for response in watch:
            for event in response.events:
                sender, appends = msgpack.decode(event.kv.value, type=tuple[str, list[Append]])
                if sender != self._zone:
                    for append in appends:
                        self._receive(sender, append)
                end = appends[-1].batches[-1].end
                while self.unordered and all(batch.end <= end for batch in self.unordered[0].batches):
                    self.write_now(self.unordered.pop(0))

    Runner.__init__, Runner._send = init, send


if sys.orig_argv[-1] == "journal":
    patch()
