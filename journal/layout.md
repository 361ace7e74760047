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

## The second move

`api/` had become three programs that imported each other, and the lab and the commands imported each other too.

| was | is |
| --- | --- |
| `api/notify/`, `api/repair/`, `api/gnmi/`, `api/stand_in/` | `notify/`, `repair/`, `repair/gnmi/`, `stand_in/`. The routes and the client for repairs stay in `api/repair/` |
| `api/coverage`, `tracker`, `wording`, `schema` and six more, which all of those import | `status/` |
| the lab's commands in `cli/` | `hopsight_lab/cli/`, which `cli/main.py` loads by name if it is there. An entry point would do the same, but only once installed, and `make score` runs trees that are not |
| the localizer's loose files | `alerts/` and `cells/` |
| `coverage/healthy`, `loss_limit` and `unheard`, which the search imports too | `bounds/` |
| `experiment/` | `inference/experiment/` weighs; `search/experiments.py` and `standing.py` steer |
| `ledger/archive/archiver` and `scan`, which use all of the ledger | `ledger/` |

An import rule now forbids any cycle among the files and folders of one folder, with no exception. It does not count imports for type annotations, of which two go round in a circle.
A script rewrote the paths in older journal entries too. `make score` runs a commit from before this move with its own lab.

## A stranger's walk

At `83825c25` someone who had seen none of the code followed a probe to its alert from ARCHITECTURE.md, and then checked each step in the source. Every file on the way was where the page said. Five things misled, and are mended:

| the reader believed | but |
| --- | --- |
| the analyzer learns of a missing reply from the batch's report, two seconds later | the prober tells it after each round. The page never said so |
| every lost probe has a place where it was last seen | an unmarked one has only its repeat's path |
| the prober boosts a loopback's route | the localizer orders that |
| the screen hears only from the analyzers | its counts of unmarked probes come from the probers |
| nodes with different topologies always ignore each other | not if those are versions of one |

The batch's *owner* came three sections before its definition, and a cell has an *owner* too. It now has a link.
