# A copy sends the names of withdrawn payloads

**Problem.** A removal names its row's content, and a row's keys hang on its payload's name. So a copy repeated the row before its removal, and [sent audio that had been withdrawn](bugs/later_pin_sends_withdrawn_audio.md).

**Options.** Keeping back the past of such samples [lost removals](bugs/refusals_of_copies_stopped_ordinary_work.md). Other bytes in the audio's place would give the removal another name.

**Chosen.** A large payload is stored as its key and its places, and all names come from the key. So `ImportNamed` stores a key with no place, for a payload of any size.
The copy repeats the same commits as before, and the merge rules see no difference. The collector, `check` and backups follow places, and find none.

- `_Step.read_rows` is the one way from an earlier commit's payloads to the target. `Payloads` lets one go if the pin, a ref of the target or a twin's history has it for that id.
- `Draft.hold` keeps such rows off all branches but those under `copy/`. That refuses a revert, and a restore that gives no audio.
- Reading such a payload is refused. A pin is made only after its digest was read, so no copied pin has one.

**Cost.** A flag in each segment's entry, and one request. Each repeated import asks for its payloads' names twice, which reads small payloads again.
One with a withdrawn payload also takes a look-up in each ref of the target. The receiver of returning work can no longer restore audio that only the sender had.

**What it leaves.** The row's other columns and its values travel. A branch that is made from a step of a copy has such rows, and so can the target of a bulk merge from one. Their payloads are refused until the rows are removed.
