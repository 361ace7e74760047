# XDP2: With zero copy, a full-size frame can come in two parts

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/wire/test_xdp.py::test_with_zero_copy_the_copies_that_would_not_fit_one_chunk_are_left_to_the_kernel`

**How it showed.** An independent reading of the kernel's source found it, and the patches to `xsk_pool_get_rx_frame_size` confirm it. The first part would count as an overflow, and the second as a packet.

**Cause.** Newer kernels keep room for `skb_shared_info` in each chunk of a zero-copy pool, which leaves 1,408 bytes. We took up to 1,792.

**Fix.** With zero copy, longer frames are left to the packet socket.

**Cost.** Those frames cost what they do without AF_XDP. Not measured, and not run with a zero-copy driver.
