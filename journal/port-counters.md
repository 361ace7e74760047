# The operator's port counters

An api node asks the operator's Prometheus for an alert's ports only when somebody looks at that alert.
What it finds is shown beside the alert, and is never written to it.
So a Prometheus that is slow, stale or wrong cannot delay, raise or end a page.

Writing "switched off" into the page itself was the other choice. Counters are scraped every 10 to 60 s, so they lag a page that comes in 2 s; and "every link is down" is also true of a
switch that has lost its power, which is due its page.

The default names are gnmic's for OpenConfig with `strings-as-labels`, as several public dashboards use them. With that option a port's old state and its new one are two series for a while, so a port
with both reads unknown. No real gnmic was tried: the lab's exporter models the counters from its events.
