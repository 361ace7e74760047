"""Plans, seals and alerts in etcd, and the archive behind it."""

import os

# gRPC reads these as it loads. It is to look names up as other programs do, and our forks all end in an exec.
os.environ |= {"GRPC_DNS_RESOLVER": "native", "GRPC_ENABLE_FORK_SUPPORT": "0"}
os.environ.setdefault("GRPC_VERBOSITY", "NONE")  # each failure reaches the caller, who logs it
# With its event engine, gRPC hands each call between threads, which doubles the call's cost (journal/grpcio.md).
os.environ.setdefault("GRPC_EXPERIMENTS", "-event_engine_client,-event_engine_listener,-event_engine_dns")
