# Ticking clips, and players in a notebook

**Problem.** Hearing 61 bad clips took an export and another program. [The unreleased page](unreleased/the-page.md) is kept, but it gave no way to act on what one heard, and a compute node's loopback needs a tunnel.

| choice | rejected | why |
| --- | --- | --- |
| Ticks stay in the tab, and download as a file | A button that removes | The server answers only GET, so a leaked address changes nothing. |
| A JSON list of ids | An id on each line | An id may hold a line break. HTML also rewrites a carriage return, so the boxes hold JSON too. |
| A notebook's clips are in its HTML | A link to a server | The browser may be on another machine. |
| Ask for the sizes first, and read clips of up to 1 MiB | Read the first rows whole | Showing a snapshot of hour-long recordings would fetch them. |
| No plot of merges | The unreleased one | `status` has no count of merges, and the metrics have the rate. |

**Left.** A notebook has no player for a part of a recording, since cutting lies above the client. The page was not timed again.
