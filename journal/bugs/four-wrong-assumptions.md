# Four pieces of code disagreed with what they use

**Found by** an outside reading of the code.

| what was wrong | the fix | the test |
| --- | --- | --- |
| Java linked `tessel_submit` as critical, though it takes locks and reads files. Any collection then stopped every thread until it returned. | It is an ordinary call. That costs two allocations and a copy for each request, which was not measured. | `NativeTest` |
| A new certificate folder was never flushed, so a power cut could lose the authority's key. | Each folder that gained a name is flushed. | `every_folder_that_gains_a_name_is_flushed` |
| Before Linux 5.4, `tcp_info` has no window. Its zero made lost packets pass for a slow reader, so a dead link lasted 30 s. | The window counts only if the kernel gave it. | `a_kernel_that_reports_no_window_does_not_make_lost_packets_look_like_a_closed_one` |
| `tessel spread` printed a name's newline as it was, and so did `tessel feed --drop`. | They escape it. | `an_array_is_spread_anew_though_a_handle_on_an_element_is_stored` |
