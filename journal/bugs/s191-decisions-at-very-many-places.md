# S191. Decisions at very many places filled a node

**How it showed.** A guest of 2.4 MB had 600,000 branches in a row, each on a hundred inputs. The view of its decisions took the node's own process to 1.4 GiB, and a larger guest would have taken more.

**The cause.** The view keeps suspects for each place in the code, and stopped only for too much text or too many runs of inputs. `why` counted the suspects toward `--memory`, but not the places.

**The fix.** Places and suspects count with the runs, toward the same limit. Beyond it the view is `cut_short`.

**The test.** `app/views/src/decisions.rs` `a_view_is_cut_short_once_its_sites_fill_its_memory`.

**The cost.** A view ends early after about 90,000 places, or 7,000 that each have all the suspects that they can hold.
