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

## An import is all or nothing

It was one commit for each label, so a crash left hosts with both labels or neither, and pages were routed by those.

| option | why not, or why |
| --- | --- |
| one commit | etcd takes 128 operations and 1.5 MB, which is about 60 labels |
| one request, which the api node stores in parts | a body of all hosts for each key would pass the limit on a request |
| whoever finds a half-stored import finishes it before reading | a page reads the labels, and would wait seconds |
| **labels are staged, and one record makes them count** | readers lay them over the others until any api node has moved them into place. A change of one label moves only that one first |

Its cost is that an import is refused if a label with one of its keys changes meanwhile. 3,000 labels take 36 s on a busy machine, nearly all of it in one request for each.

## A check by someone who did not write the history

`tests/ledger/test_label_imports.py` makes 149 drawn changes and imports, whose writers die between two commits, and holds each label's history against what a reader saw after each.

| what was tried | result |
| --- | --- |
| that test; a late import, a repeated one and a late change; a reader that an import overtakes | held |
| a question about the oldest two hours of the timeline | **wrong hosts:** changes expired before the hour that holds them. They now stay as long |
| a list with a label in it, beside a removed label whose value looks like a bad range, or with over 52,000 names | **wrong hosts:** the list's labels meant their present hosts. Mended |
| three changes within the difference of two api nodes' clocks | **a host was left out** of a short span. Mended |
| 50 ways in which a spreadsheet or a person might save one file for `labels import` | none was misread: 26 gave the right labels, and 24 were refused for a stated cause |
