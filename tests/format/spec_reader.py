"""A reader of a store's folder that follows docs/reference/format.md, and uses none of hedgerow's code."""

import sqlite3
import struct
from bisect import bisect
from contextlib import closing
from itertools import accumulate, pairwise

import numpy as np
import pyarrow as pa
from blake3 import blake3
from msgspec.msgpack import decode
from xxhash import xxh3_64_intdigest as checksum
from xxhash import xxh32_intdigest

U64 = 2**64 - 1
LIVE, MASKED = 1 << 17, 1 << 39


class Folder:
    def __init__(self, path):
        self.path = path
        with closing(sqlite3.connect(path / "refs.sqlite")) as database:
            self.refs = dict(database.execute("SELECT key, value FROM refs"))
        self.version, _, self.secret, *_ = decode(self.refs["store"])
        self.log = {}
        parts = dict(self.shelved()) | {int(last): part for last, part in self.under("log/").items()}
        for _, (first, entries, *_) in sorted(parts.items(), reverse=True):
            self.log.update(enumerate(self.inline(entries), first))

    def shelved(self):
        """The records on the shelves, each with the number of its last entry."""
        for first, ((name,), blocks, slot_bytes, oldest, newest, *_) in self.under("root/log/").items():
            data = self.object(name)
            assert data.startswith(b"hedgeshf") and len(data) == 8 + blocks * slot_bytes
            for count, at in enumerate(range(8, len(data), slot_bytes), 1):
                length, sum = struct.unpack_from("<II", data, at)
                record, rest = data[at + 8 : at + 8 + length], data[at + 8 + length : at + slot_bytes]
                assert xxh32_intdigest(record) == sum and not any(rest)
                assert oldest <= int(decode(record)[1][:8], 16) <= newest
                yield int(first) + 512 * count - 1, decode(record)

    def under(self, prefix):
        return {k.removeprefix(prefix): v and decode(v) for k, v in self.refs.items() if k.startswith(prefix)}

    def inline(self, held):
        return decode(self.object(held)) if isinstance(held, str) else held

    def object(self, name):
        data = self.refs.get(f"pack/{name}") or (self.path / "objects" / name[:8] / name).read_bytes()
        assert blake3(data).hexdigest()[:40] == name[8:]
        return data

    def segment(self, number):
        """Its producer, its columns, and its claims in the order of their positions."""
        name, size, producer, _, claims_at, slots, header_at, length, header_sum, *rest = self.log[number]
        data = self.object(name)
        assert data.startswith(b"hedgerow segment")
        assert (len(data), checksum(data[header_at:])) == (header_at + length, header_sum)
        header, columns = decode(data[header_at:]), {}
        assert list(header) == ["version", "op_id", "columns"] and header["version"] == self.version
        for column, (type, starts, offsets, sums, *_) in header["columns"].items():
            pages = [data[start:stop] for start, stop in pairwise(offsets)]
            assert list(map(checksum, pages)) == sums
            arrays = [read_page(page, schema(type)) for page in pages]
            assert [0, *accumulate(map(len, arrays))] == starts and starts[-1] == size
            columns[column] = [value for array in arrays for value in array.to_pylist()]
        if aparts := columns.pop("payload\tapart", None):
            pairs = zip(aparts, columns["payload"], strict=True)
            columns["payload"] = [self.payload(apart, rest[6]) if apart else small for apart, small in pairs]
        stored = data[claims_at:header_at]
        if self.version == 1 or producer == "/rows":
            claims = sorted((position, *halves) for *halves, position in struct.iter_unpack("<QQH", stored))
        elif producer in (None, "/archive", "/payloads"):
            assert not stored
            claims = id_claims(
                *((self.secret[::-1], columns["key"]) if producer else (self.secret, columns["id"]))
            )
        else:
            assert checksum(stored) == rest[4]
            claims = list(word_claims(producer, stored))
        total = 0
        for slot, (end, low_sum) in enumerate(struct.iter_unpack("<II", slots)):
            packed = b"".join(
                struct.pack("<QQH", *halves, at) for at, *halves in claims if halves[0] & 31 == slot
            )
            total += len(packed)
            assert (total, checksum(packed) & 0xFFFFFFFF) == (end, low_sum)
        assert slot == 31
        return producer, columns, claims

    def payload(self, apart, parts):
        chunks = []
        for number, name, offset, size, chunk_sum in struct.iter_unpack("<Q24sIIQ", apart[40:]):
            chunks.append(chunk := self.object(name.hex())[offset : offset + size])
            assert number in parts and self.log[number][0] == name.hex() and checksum(chunk) == chunk_sum
            producer, columns, _ = self.segment(number)
            listed = {"key": key_of(chunk), "offset": offset, "checksum": chunk_sum}
            assert producer is None or listed in records(columns)
        assert key_of(b"".join(chunks)) == apart[:40]
        return b"".join(chunks)

    def values(self, number):
        """Each row address of a segment of values, with its columns."""
        producer, columns, claims = self.segment(number)
        addresses = []
        for position, key, detail in claims:
            assert position == len(addresses)
            addresses += [word_of(producer, key) << 6 | bit for bit in range(64) if detail >> bit & 1]
        assert addresses == sorted(addresses)
        return dict(zip(addresses, records(columns), strict=True))

    def archived(self):
        found = {}
        for number, entry in self.log.items():
            if entry and entry[2] == "/archive":
                assert number <= decode(self.refs["epoch"])[1]
                _, columns, claims = self.segment(number)
                assert claims == id_claims(self.secret[::-1], columns["key"])
                found.update(zip(columns["key"], columns["value"], strict=True))
        return found

    def follow(self, pointer, within, part):
        """The commit (part 1) or node (part 2) at a pointer, and the name of its pack."""
        name, position = (pointer[:48], pointer[48:]) if len(pointer) > 48 else (within, pointer)
        pack = decode(self.object(name))
        if isinstance(pack[1], int):
            pack = decode(pa.decompress(pack[2], pack[1], "zstd"))
        assert len(pack) == 3 and pack[0] == self.version
        return pack[part][int(position, 16)], name

    def tree(self, pointer, within, index=0, levels=4):
        """The states under a node, and the cuts of the masks."""
        (tag, content, *rest), name = self.follow(pointer, within, 2)
        assert tag == (1 if levels else 2)
        states, masks = {}, {}
        if not levels:
            found = struct.unpack("<4096q", pa.decompress(content, 8 * 4096, "zstd"))
            small, large = rest or (b"", {})
            for cut in cuts(small):
                masks.setdefault(index << 12 | cut >> 17, []).append(cut % LIVE)
            masks |= {number: cuts(self.follow(node, name, 2)[0][1]) for number, node in large.items()}
            return {index << 12 | at: state for at, state in enumerate(found) if state}, masks
        for slot, (child, rows) in content.items():
            below, more = self.tree(child, name, index << 6 | slot, levels - 1)
            assert rows == sum(state % LIVE for state in below.values())
            states, masks = states | below, masks | more
        return states, masks

    def manifest(self, commit_id):
        """The states, masks, types and counts of a commit's base, and then those of its tail."""
        commit, name = self.follow(commit_id, None, 1)
        base, _, _, states, types, counts, *rest = commit[11]
        tail = [
            states,
            {number: cuts(mask) for number, mask in (rest[3] if rest else {}).items()},
            types,
            counts,
        ]
        if base is None:
            return [{}, {}, {}, {}], tail
        (tag, root, types, counts, *rest), name = self.follow(base, name, 2)
        assert tag == 0
        if rest and rest[1]:
            _, _, shared_types, shared_counts, *_ = self.follow(rest[1], name, 2)[0]
            types, counts = shared_types | types, shared_counts | counts
        return [*self.tree(root, name), types, counts], tail

    def rows(self, commit_id):
        """Each row, with the keys that it has."""
        states, masks, types, counts = (
            base | tail for base, tail in zip(*self.manifest(commit_id), strict=True)
        )
        rows, sources = {}, []

        def held(number, items):
            is_masked = self.version > 1 and states[number] & MASKED
            return [item for at, item in enumerate(items) if not is_masked or bisect(masks[number], at) % 2]

        for number in sorted(number for number, state in states.items() if state & LIVE):
            producer, columns, claims = self.segment(number)
            if self.version > 1:
                assert states[number] >> 40 == (int(self.log[number][0][-6:], 16) >> 1 or 1)
            if producer is None:
                kept = held(number, enumerate(records(columns)))
                assert claims == id_claims(self.secret, columns["id"]) and states[number] % LIVE == len(kept)
                nulls = {name: None for name, type in types.items() if type and "/" not in name}
                rows |= {number << 16 | at: nulls | row for at, row in kept}
            elif producer != "/rows":
                sources.append((number, producer))
        for number, producer in sources:
            _, _, _, keys, *rest = self.log[number]
            for address, values in held(number, self.values(number).items()):
                for key in keys if address in rows else ():
                    rows[address][f"{producer}/{key}"] = values[key]
                    if rest[7:8] == [True]:
                        del rows[address][f"{producer}/{key}"]
        for key in (column for column in types if "/" in column):
            assert counts.get(key, 0) == sum(key in row for row in rows.values())
        assert self.follow(commit_id, None, 1)[0][11][1] == len(rows)
        return list(rows.values())

    def bundled(self, producer):
        """Each entry of a producer's bundles: the row's address, the segment's number, and the values."""
        objects, _, bundles = decode(self.refs[f"bundle/{producer}"])
        for keys, _, parts in bundles:
            for name, _, _, directory_at, pages, directory_sum in parts:
                data = self.object(name)
                assert name in objects and data.startswith(b"hedgerow bundle ")
                assert (len(data), checksum(data[directory_at:])) == (
                    directory_at + 36 * pages,
                    directory_sum,
                )
                for low, _, start, middle, stop, page_sum in struct.iter_unpack(
                    "<qqIIIQ", data[directory_at:]
                ):
                    assert checksum(data[start:stop]) == page_sum
                    values = pa.ipc.read_record_batch(data[middle:stop], schema(keys)).to_pylist()
                    frame = data[start + 4 :][: int.from_bytes(data[start : start + 4], "little")]
                    planes = np.frombuffer(pa.decompress(frame, 16 * len(values), "zstd"), np.uint8)
                    steps, numbers = 256 ** np.arange(8) @ planes.reshape(2, 8, -1)
                    yield from zip((low + steps.cumsum()).tolist(), numbers.tolist(), values, strict=True)


def key_of(payload):
    size = len(payload).to_bytes(8, "little")
    return blake3(b"\1" + size + payload).digest() + size


def read_page(page, schema):
    if page.startswith(b"\xff" * 4):
        return pa.ipc.read_record_batch(page, schema).column("")
    type, found = schema.types[0], light_values(page)
    storage = getattr(type, "storage_type", type)
    if storage in (pa.string(), pa.binary()):
        array = pa.array(found, storage)
    else:
        array = pa.Array.from_buffers(storage, len(found), [None, pa.py_buffer(b"".join(found))])
    return array if storage is type else type.wrap_array(array)


def light_values(page):
    (form, count, n), body = struct.unpack_from("<3I", page), page[12:]
    if form in (1, 2):
        assert len(body) == count * n
        found = [body[i * n : i * n + n] for i in range(count)]
        return found if form == 1 else [value.hex().encode() for value in found]
    if form == 3:
        return [body[4 * count + 4 :][a:b] for a, b in pairwise(struct.unpack_from(f"<{count + 1}I", body))]
    if form == 4:
        bits = next(bits for bits in (1, 2, 4, 8) if 2**bits >= n)
        entries = light_values(body[-(-count * bits // 8) :])
        assert len(entries) == n
        return [entries[body[i * bits // 8] >> i * bits % 8 & 2**bits - 1] for i in range(count)]
    if form == 6:
        (first,) = struct.unpack("<q", body)
        return [struct.pack("<q", first + i) for i in range(count)]
    assert form == 5
    blocks = struct.unpack_from(f"<{-(-count // 32)}I", body, 3 * count)
    middles, found = body[3 * count + 4 * len(blocks) :], []
    for i in range(count):
        if i % 32 == 0:
            at, last = blocks[i // 32], b""
        size, head, tail = body[i : 3 * count : count]
        last = last[:head] + middles[at : at + size - head - tail] + last[len(last) - tail :]
        at += size - head - tail
        found.append(last)
    return found


def word_claims(producer, stored):
    left, word, position = list(reversed(stored)), 0, 0
    while left:
        for shift in range(0, 64, 7):
            word += ((byte := left.pop()) & 127) << shift
            if byte < 128:
                break
        bit = left.pop()
        detail = 1 << bit if bit < 64 else sum(left.pop() << shift for shift in range(0, 64, 8))
        key = word + checksum(producer.encode()) & U64
        for _ in range(2):
            key = (key ^ key >> 32) * 0x9E3779B97F4A7C15 & U64
        yield position, key ^ key >> 32, detail
        position += detail.bit_count()


def cuts(mask):
    if not (count := int.from_bytes(mask[:4], "little")):
        return []
    planes = np.frombuffer(pa.decompress(mask[4:], 4 * count, "zstd"), np.uint8).reshape(4, count)
    return (256 ** np.arange(4) @ planes).cumsum().tolist()


def schema(encoded):
    return pa.ipc.read_schema(pa.py_buffer(encoded))


def records(columns):
    return [dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)]


def word_of(producer, key):
    for _ in range(2):
        key = (key ^ key >> 32) * pow(0x9E3779B97F4A7C15, -1, 2**64) & U64
    return ((key ^ key >> 32) - checksum(producer.encode())) & U64


def id_claims(secret, ids):
    return [
        (position, *siphash(secret, name.encode() if isinstance(name, str) else name))
        for position, name in enumerate(ids)
    ]


def siphash(secret, text):
    """Both halves of SipHash-2-4 with 128 bits of output."""
    keys = struct.unpack("<QQ", secret) * 2
    v = [k ^ c for k, c in zip(keys, struct.unpack(">4Q", b"somepseudorandomlygeneratedbytes"), strict=True)]
    v[1] ^= 0xEE

    def rounds(count):
        for a, b, bits, swap in [
            (0, 1, 13, True),
            (2, 3, 16, False),
            (0, 3, 21, False),
            (2, 1, 17, True),
        ] * count:
            v[a] = v[a] + v[b] & U64
            v[b] = (v[b] << bits & U64 | v[b] >> 64 - bits) ^ v[a]
            if swap:
                v[a] = v[a] << 32 & U64 | v[a] >> 32
        return v[0] ^ v[1] ^ v[2] ^ v[3]

    for (word,) in struct.iter_unpack("<Q", text + bytes(7 - len(text) % 8) + bytes([len(text) % 256])):
        v[3] ^= word
        rounds(2)
        v[0] ^= word
    v[2] ^= 0xEE
    first = rounds(4)
    v[1] ^= 0xDD
    return first, rounds(4)


def logged_objects(folder):
    """The objects in a node's logs, by name."""
    found = {}
    for path in folder.glob("*/log"):
        log, epoch, at = path.read_bytes(), path.parent.name, 0
        while 0 <= (at := log.find(b"\xffhedgerw", at)) <= len(log) - 56:
            digest, length, _, seal = struct.unpack_from("<20sI8s8s", log, at + 8)
            data, end = log[at + 48 : at + 48 + length], at + 56 + length
            framed = seal == checksum(log[at : at + 40], int(epoch, 16)).to_bytes(8) == log[end - 8 : end]
            if framed and blake3(data).digest(20) == digest:
                found[epoch + digest.hex()], at = data, end
            else:
                at += 1
    return found
