# An alert that grows pages again

A switch still has one alert, which lists each of its bad links as a part.
An update that makes it graver has the next `page` number, is a new incident at the pager, and voids the acknowledgement.
One function decides what is graver (`localizer/alerts/growth.py`), and every reader goes by its answer.

This entry was written afterwards, from the code, its tests and its commits. The options that were not chosen were reasoned, not built.

## The problem

A new user acknowledged a page for one server's cable. That switch then died, and nobody was paged ([B-U1](bugs/B-U1.md)); afterwards the history showed only the cable ([B-U8](bugs/B-U8.md)).
Two bad cables read as the whole switch, with a rate that no port had ([B-U2](bugs/B-U2.md)).

## Options

| option | verdict |
| --- | --- |
| An alert for each part | the brief orders alerts by switch, and the ledger's keys, the acknowledgements and every receiver rely on that |
| Resolve the small alert and fire a new one | the pager would get an all-clear in the middle of an outage |
| Page on every update | estimates wobble and kinds settle in the first seconds, so most pages would come twice |
| Let each reader compare two events | Alertmanager, webhooks, acknowledgements and SQL would each need the rule, and could disagree |
| **One alert with parts, and a page number that its writer sets** | chosen |

## What counts as growth

Another link or chip, the whole switch after a part, a warning that becomes critical, a graver kind, or ten times the lowest estimate since the last page.
Ten, because an estimate may be out by four. What the alert said in the last 30 s still counts as said, so a fault that comes and goes pages once.

## Maintenance

Work on a switch holds back a page that grows, as it does a new one. At first the ledger also refused that write while the far end of the alert's *gravest* link was in maintenance,
so work on a leaf held back the page for a server's cable on the same ToR. With several parts only the switch's own maintenance now bars it; the localizer holds back each part for its own far end.
