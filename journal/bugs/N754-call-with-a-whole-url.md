# N754: a call whose target was a whole URL got 429 for ever

**How it showed.** `POST https://host/v1/decide/pay HTTP/1.1`, which a proxy may send, got "the token was not known a moment ago". Ingest took that form.

**Cause.** A call was told from other requests by the raw target. This one went on to the routes, which parse it, and which expect a call only in a race with a new token.

**Fix.** A call's path loses its scheme and host.

**Test.** `WebServerTest`.
