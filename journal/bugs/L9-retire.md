# `retire` let a worker go too early, or hung

**How it showed.** Three old workers were retired while their three successors restarted. All three were `gone`, and output was unreadable once they were shut
down. A worker that paused or died while it left came back as `up`, and the command waited for ever in silence. A worker that was down was given up
even if that left fewer workers than copies.

**Cause.** With too few workers up, leaving ones are holders themselves, so no block lacked a confirmation. And one `standing` held both the intent and the health.

**Fix.** A worker leaves only under a roster in which those that stay can hold all copies, on two hosts if they have two. A file that it cannot read counts as a
block that lacks a copy. The roster lists the `retiring` seats apart from their standing. The command says why it waits. A worker that is down is given up only if
enough others are up and fewer than the copies are down, or with `--force`.

**Cost.** The roster is at version 3. A script that retires dead workers of a small cluster needs `--force`.

**Test.** The simulator's `RetireTest`.

**A second look.** On two hosts, one of which had a worker down, that host's last worker could be retired. It then could not leave, and jobs waited for a second
host, with no way to take the request back. That is refused now, until the workers that are down are back or retired.
