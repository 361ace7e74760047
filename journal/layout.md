# A layout that shows the way of the data

`hopsight` has twelve folders on nine layers and no loose module. The lab and the audit are a sibling package, `hopsight_lab`,
which only the commands import. Words of our own, such as mailbox and clerk, gave way to ordinary ones.

## The problem

24 loose files stood on 15 layers of import rules, a quarter of the package was the lab, and a newcomer had to learn a dozen metaphors.

## How it was moved

One script rewrote imports, paths and identifiers by Python's tokenizer, and reported every file in which a new name was already taken.
Only three modules had such a clash. One import broke the new layers: the API read the localizer's `Wait`, which is now in `base/records.py`.

| was | is |
| --- | --- |
| `config`, `records`, `inputs`, `jit`, `logs`, `memory`, `mistakes`, `lab_socket` | `base/` |
| `plan`; `rates`, `shards`, `deadlines`, `ring`, `site` | `plan/rounds`; `plan/` |
| `letters`, `mailbox`, `runtime`; `messages`, `liveness`, `split`, `holders`, `shared`, `supervisor` | `cluster/encoding`, `transport`, `node`; `cluster/` |
| `console/`; its `api`, `gate`, `notify/courier`, `web/atlas` | `api/`; `routes`, `auth`, `notify/notifier`, `web/topology_index` |
| `ledger/etcd`, `transport`, `bell`; `archive*`; `alert_*` | `ledger/etcd/`; `ledger/archive/`; `ledger/alerts/` |
| `rehearsal` | `cli/warm_up` |
| `lab/`, `lab/drill/checks/`, `audit/` | `hopsight_lab/`, `hopsight_lab/checks/`, `hopsight_lab/audit/` |
| `Post`, `Clerk`, `letters` | `Peers`, `LedgerClient`, `received` |

Ten seeds each of `production`, `innocent` and `real-gear` gave the same findings before and after. But the script also renamed the configuration's key
`mailbox`, which those runs could not show. The samples of stored releases caught it, and the key has its old name.

Older journal entries keep the old names.

## What was left, and what it costs

- The counters `letters_*` keep their names: users' dashboards and rules read them.
- `make score` lends today's lab to an older commit. Across this move it cannot, so such a commit runs with its own lab and checks, and the command says so.
