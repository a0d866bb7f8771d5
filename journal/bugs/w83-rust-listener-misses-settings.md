# W83. A Rust game never hears of its token's layers

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** A game that listened straight after `log_in`, as the guide does, got no `News::Settings` in six tries of six.

**Cause.** The first frame had come with the login's answer, and a new listener was told only of the set's objects.

**Fix.** It is told of the set's settings too.

**Test.** `a_late_listener_hears_of_the_settings_that_the_set_was_made_with`, in `client/src/sdk/news.rs`.

**Cost.** None.
