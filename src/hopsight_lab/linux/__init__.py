"""A Clos that is not our code: network namespaces, the kernel's ECMP and resets, Open vSwitch's ERSPAN."""
