# Two votes in a zone

**Problem.** While a zone's vote passes, it has two of four. If it fails then, the two other zones are no majority.

| option | why not, or why |
| --- | --- |
| Remove the old voter first | Either other zone's failure then stops the store. |
| Let `recover --without` start with half the voters | It needs an operator, and can lose a write: the absent half may have removed a survivor unseen. |
| **Half are enough, if neither of the zone's two is among them** | They are a majority both before and after. The store serves by itself: the script's next write took 14 ms. |

The next step must remove one of the two, or only end the rule. Any other would have quorums that miss such a half. Storms cover it. The exhaustive model does not.
