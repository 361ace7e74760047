# GEAR2: `import-containerlab` takes a server for a switch, and drops addresses untold

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/topology/test_containerlab.py::test_a_kind_that_is_a_variable_has_its_value`, `::test_an_unknown_kind_is_judged_by_its_links_and_told`, `::test_a_hosts_address_on_its_link_is_kept`, `::test_dells_sonic_is_sonic`

An independent test of the importer found all three.

| how it showed | cause | fix |
| --- | --- | --- |
| A server of kind `${SERVER_KIND:=linux}` became a top switch | every kind that was not listed was a switch | variables have their values, as in containerlab. An unknown kind is judged by its links, and that is told |
| A server's address was made up, though its link gave one | `ipv4` was not read | it is, in both forms of a link |
| `dell_sonic` got Linux's port names and `erspan: 3` | it was not listed | it is. By containerlab's page its images have one lane a port, so `eth2` is `Ethernet1`; that guess is told |
