# A shorter manual

**The manual was rewritten page by page, with one place for each subject.** The README went from 26.6 KB to 6.5, and the pages of `docs/` from 44,400 words to 22,400.
The list of known issues, 3,100 words, moved there from the README, and is not counted in either figure. With the features that came next, the pages have 23,500 words.

## The problem

A review found that 23 KB of the README were known issues in the code's own words, that webhooks, the pilot and the promises were each explained in two or three places, and that some claims were stale.
The runbook also held the markers of a merge conflict, which no test noticed. A newcomer who read the architecture could not say why mirroring locates a loss.

| words, by `wc -w` | before | after |
| --- | --- | --- |
| `README.md` | 4,416 | 950 |
| the pages for operators | 34,000 | 16,300 |
| the promises, the audit, drills and the simulator | 10,400 | 6,100 |
| the known issues | in the README | 3,100 |
| `ARCHITECTURE.md` | 5,266 | 2,250 |
| `CHANGELOG.md` | 4,934 | 1,490 |

## Options

| option | result |
| --- | --- |
| Shorten each sentence | Not taken. That is how the riddles arose: each change added a clause, and left out its subject. |
| Move the contributors' pages out of `docs/` | Not taken. It would have met the aim of 20,000 words without shortening anything. |
| Rewrite each page from what its reader has to do | Taken. The aim was missed by an eighth, mostly for the 127 numbered promises, whose words may not change. |

What went: how the code does a thing, where a docstring or this journal has it; the API's routes and the lab's fields, which `/openapi.json` and the schemas list; cures that a command prints itself;
the rarest orders of failures and file changes, which the bugs' files keep; and the promises' sources and their quotations from older documents.

## What the checks found

- **The first draft lost limits.** A comparison of the names in code font, old against new, and a second reading of the old pages, brought back about thirty facts.
- **The deployment guide failed as written.** It was run as root in private mount and network namespaces, with a namespace for each of its ten machines. `make runtime` took a Python from root's home, which the service user could not run.
  With that mended, the cluster started with TLS and tokens, and said that it was blind, as it should with no switches. It had a folder for its archive and no Alertmanager, and its units were enabled but not started by systemd.
- **The newcomer, a model, read the new architecture** and could follow the probe to its page. It stopped at five places, which were rewritten.

## Docstrings and test names

The review counted 938 docstrings and 258 test names that continued a sentence which the reader had not seen. A search by their first words found those and more. It missed the docstrings that give only a reason, such as
"A switch that loses its power closes no connection", so the first sentences of about 2,000 others were read, and some 500 of them got a sentence that says what the function does.

In all about 2,250 docstrings and [341 tests' names](renamed-tests.md) changed, by a script that checked that each file's syntax tree was otherwise the same. That added about 120 lines to the localizer.
Of 50 docstrings drawn at random afterwards, the model that had written many of them judged that six still do not stand by themselves. Tests' docstrings that give only a reason were left, since the test's name says the rest.
