# Refusals of copies stopped ordinary work, and withholding lost removals

**Found by** a model that tested a change to `copy`. That change kept back the past of any sample that the receiver never had and that lost a row, and added four refusals. No release had it.

| how it showed | cause |
| --- | --- |
| An idle branch of an older pin stopped every pin with a restore. | A removal that the twin had undone was taken for a new one. |
| An older subset was refused after a disjoint one. Following the advice lost a removal. | It was compared with the subset's parent. |
| A side release that dropped a new sample stopped every pin of the trunk. | Its removal had been kept back, and was then missed. |
| Other audio under a withdrawn id was refused. | Places were compared, and not contents. |
| A detach was lost on the way back, if the new sample's label was corrected. | Any replaced row kept the whole past back. |
| A withdrawal was lost on its way back through a third store. | The first hop kept it back. |

**Fix.** The change is undone, with its refusals and its looser tests. Each refusal had stopped some pin whose merges were right.
`left_behind.py` keeps what could be detected. It stops nothing: the copy's message names what stayed behind, and the command ends with status 1.

**Cost.** The bugs that it had refused are open again. A script stops at a pin that follows a withdrawn sample, though the receiver may never get that sample.
A copy that builds on nothing reads the logs of the pin and of those that were sent.

**Tests.** `tests/client/admin/test_copy_leaves_behind.py`. The last six are these cases.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
