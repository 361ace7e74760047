# A backup holds every alert

When old alerts move to the archive, the ledger keeps a compressed copy of them, a hundred events to a record.
So a backup is still one snapshot of etcd, and needs no archive, either when it is made or when it is restored.
The price is that the stores grow by about the size of the archive's `alerts/`.

Release 0.2.0 left archived alerts out of backups ([DAT5](bugs/DAT5.md)), though an acknowledged alert is promised never to be lost.

| option | why not, or why |
| --- | --- |
| copy the files into a folder beside the backup | a backup that is copied as one file would silently lack them |
| append them to the snapshot | the machine that backs up would need the archive's keys, and no backup could be whole while the archive is away. A restore without the archive would have to put them into the ledger anyway |
| never move alerts | a million events took 656 MB in the stores ([age.md](age.md)) |
| **keep them compressed in the ledger** | the same million took 33 MB as files. Snapshots of an operator's own etcd hold them too, and the loss of the archive loses no alert |

Only the last was built. The events of that measurement are made up, and real ones compress less well. The copies do not count towards `archive.backlog_mb`.

A record holds a fifth of a page, so that large events stay under etcd's limit on a request. Each is whole by itself, so two movers with different builds of zstd cannot spoil each other's work.
The files are still written: they hold what was archived after the last backup, and nodes of release 0.2.0 read only them.
