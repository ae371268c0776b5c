# W2. A foreign graph was believed

**Seen.** With the graph of another recording or policy in its folder, a recording gave wrong answers with status 0.

**Cause.** Only its path said what a graph was of, and nothing said who had made it. Its hashes were XXH3, which a forger can also make fit. So it was with the summaries of `--cache`.

**Fix.** `state` names the recording, the policy and both versions, and is sealed; the manifest's name holds its hash; and all hashes are BLAKE3 ([the format](../../docs/internals/graph-format.md#trust)).
On one machine the seal needs a key of the user's. The origin is in `state` and not in the manifest, since the verdict `too_large` needs it too, and since the front writes `state`: no executor has the key.
A cached summary's name is sealed too, and on one machine holds a BLAKE3 hash. A node's summaries keep XXH3, since only the node writes to its disk.
The first fix believed any private file of the user's that lay in the key's place. In the temporary folder another user could have moved one there whose bytes they knew, so the key's folder must be the user's too.
It also left a cached summary unverified while its time of modification was the same, which whoever replaces it can arrange. Its inode and time of change are now compared.

**Tests.** `a_summary_that_is_replaced_is_verified_though_its_time_of_modification_is_the_same`, `a_key_is_not_taken_from_a_folder_that_others_could_have_filled`, `a_graph_in_the_place_of_another_recordings_or_policys_changes_no_answer`, `graphs_and_cached_summaries_are_believed_only_by_the_user_who_made_them` and `saved_summaries_spare_a_replay_and_damaged_ones_are_made_again`.

**Cost.** A new format: earlier graphs are ignored and made again. A copied folder's graph serves only the user who linked it. Blocks, and the summaries of `--cache`, are hashed more slowly; that has not been timed.
