# A label's history

Each change of a label's hosts leaves one record, with the hosts that it gained and lost, in the same commit as the change.
Only a question about a span reads those, and only for the labels that it names.
They stay for as long as the timeline does, so no recorded span lacks them.

| option | why not, or why |
| --- | --- |
| past hosts inside the label's own record | every api node holds all labels in memory, and lists their keys at each change. A week of ended jobs would be among them |
| a whole copy for each change | a team of 50,000 hosts that gains one each minute would take hundreds of MB |
| **the differences, under keys of their own** | the cost follows the churn. They are numbered and not ordered by time, since two api nodes' clocks may differ |

A removed label given alone could have meant its own span. That would turn a question about now into one about the past without a word, where programs get 404 today. So `--during` asks for it.
A label's first hosts also count for the time before it was set, since people label a job after it has failed. The price is that a mistyped first list counts for that time too.
