# Topologies are stored, and a new one may come in any order

Probers store their topology in the ledger, and archivers copy it to the archive. Readers take the one that a plan or a view names.
Probers change to a new file only once they all have it, and so do half of the analyzers.
Api nodes follow the localizers without a restart, and save their loss curves in the ledger.

**The problems** are [B-F3](bugs/B-F3.md), [B-U3](bugs/B-U3.md) and [N943](bugs/N943.md). All came from each node knowing only its own file.

| when probers change | why not, or why |
| --- | --- |
| at once, as before | blind until the analyzers get the file |
| once every analyzer has it | one machine that missed the change would hold it up for good |
| once one analyzer has it | that one would get all the copies |
| **once half have it** | the rest stand aside, as if they were down |

| when an api node changes | why not, or why |
| --- | --- |
| it restarts 3 s after the last view, as before | a pause of the only localizer looks the same, and there was no way back |
| it restarts at the first view of the new topology | all api nodes would be down just as pages can come again; and one without the file stays blind |
| **it swaps the topology in memory, from the ledger** | nothing is guessed, and its own file hardly matters |

| where old topologies are | why not, or why |
| --- | --- |
| names in every seal | too large |
| all in the ledger | hourly changes would add 20 GB a year at 12,000 switches, and `query` works without the ledger |
| all in the archive | probers cannot reach it, and a hung mount would blind the api nodes |
| **the newest three in the ledger, all in the archive** | |

Only the last of each was built. Measured once, at 12,000 switches on three shared cores:

| | |
| --- | --- |
| a stored topology | 2.3 MB; 0.09 s to encode, 0.11 s to store, 0.06 s to decode |
| from a change of view until an api node shows it | 0.7 s, with no blind answer; the console's first page then takes 0.4 s |
| the first trace of an old probe; the next | 0.68 s; 0.06 s |
| `hopsight query` for its host | 2.6 s |

Later the archive's topologies came to [expire](age.md), and nodes to [take the running one from the ledger](held-topology.md).
