# LEDG12: Only the api nodes' certificates are watched

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/security/test_expiry.py::test_the_other_nodes_certificates_are_watched_also_once_they_have_stopped_reporting`
- **Found by:** an independent test of the operator's tools

**How it showed.** A prober's and an analyzer's certificate ended with no warning. When the stores were next restarted, hopsight went blind, and the page did not name a certificate.

**Cause.** Each api node looked only at its own files.

**Fix.** Every node and store tells when the certificates that it started with end. The api nodes add those to the metric, to `status` and to the page, and remember the word of a node that has fallen silent.

**Cost.** With TLS, each api node asks the stores' guards every 2 s. An api node that starts after a node has fallen silent does not know of its certificate.
