# H205. An expired certificate locks everybody out, and nothing says so

**State:** fixed. `credentials.rs` in the command's tests shows it.

**Cause.** Health never looked at what clients are shown, and only SIGHUP had a renewed file read. certbot and cert-manager send none.

**Fix.** A server knows its certificate's dates. Once that is overdue it reads the files again by itself. Failing that, its log, its report and its metrics say so, and after the end `/ready` does.

Following every change of the files was dropped. An operator who replaces a certificate and a token key together counts on SIGHUP to take both or neither. A fixed warning at 14 days was dropped too, since a certificate of six days would always have it.
