# B5. A restore brought ended sessions back

**Found by** the tester of the operator's tools, in the second pass.

**How it showed.** One session had been signed out between etcd's loss and the restore. Another had been pushed out by 16 later ones before `token revoke --user`. Both worked after the restore.

**Cause.** A token that etcd did not know yet was taken for ended. A session that was pushed out left no revocation.

**Fix.** Until the loss is restored or accepted, signing an unknown token out gets 503. A session that is pushed out leaves a pending sign-out.

**Cost.** `contrail login` still replaces an issued token in that window.

**Tests.** `no_session_ends_without_a_revocation_while_a_backup_can_bring_it_back`.
