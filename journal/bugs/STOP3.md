# STOP3: A query of the outcomes hangs now and then

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/archive/test_table.py`
- **Found by:** an independent test of the operator's tools, once

**How it showed.** `hopsight query` never ended. With five processes querying on three cores, two hung within 80 s. A run of the whole test suite once hung too, and by the order of
its tests it was in `test_stored_samples.py`'s queries, which had no time limit. That is inferred: its stacks were not seen.

**Cause.** The native stacks show a deadlock. pyarrow's `Scanner.to_reader` keeps the interpreter's lock while it waits for a mutex. A thread of Arrow's holds that mutex,
and waits for the interpreter to open a file through our Python file system.

**A wrong guess.** The first hang came with a damaged topology file, so that was suspected. 265 commands with such a file did not hang; the stacks have nothing to do with it.

**Fix.** Python's own threads read and check the files, four ahead, and Arrow only decodes memory of its own (`ledger/archive/table.py`). The wait for Arrow's threads at a query's end is gone too.

**Cost.** Files are decoded one after another. On ten small files, queries that read them all took about half as long again.
