# G1: idle connections made a broker unready

## How it showed

With 100 idle connections to its third port, a broker failed its health check, and its peers took it for silent.

## The cause

That port had 64 threads, and closed a newcomer when all were taken. Its timeout counted for each read. Kafka's two ports kept any number of unfinished TLS
handshakes, each for ten minutes.

## The fix

A connection to any of the three stays in a `Lobby` until it has shown its certificate or, on the third port, made its request. It has 5 s in all. Beyond 512,
the oldest from the most crowded address is ended, and never the newcomer. Requests that read the disk have a bound of their own. Without TLS, another user's
connection to Kafka's ports is ended as it is accepted.

A flood from the very address of a true peer can still end that peer's handshake, if it opens 512 connections meanwhile. The peer then tries again.
Without TLS, a user of the same machine who resets connections in a loop delays new clients, since each costs [readings of the sockets' list](G2-brokers-open-to-other-users.md).

## What it cost

A client that needs more than 5 s for its handshake must connect again. The third port can have about 1,000 threads for some seconds.

## The tests

`BrokerTlsTest.connectionsThatSayNothingShutNobodyOutAndAreEnded` and `LobbyTest`.
