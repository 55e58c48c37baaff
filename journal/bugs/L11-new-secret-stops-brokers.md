# L11: a change of the secret stopped every broker

## How it showed

After the documented steps, each broker of `takt node kafka` exited with "belongs to the Kafka cluster", and advised another folder.

## The cause

The Kafka cluster's id was derived from the secret at each start. Jobs pin that id, so it cannot follow the secret.

## The fix

The derived id only names a cluster at its founding. After that the folders have it, and `ClusterIdChoice` decides whether a folder whose id the options
no longer give is this cluster's.

| option | why not, or why |
| --- | --- |
| Keep the id in the cluster's folder | The documented steps replace that folder, and those of both releases have no id. |
| Ask the metastore | Brokers run without one, and the folders of both releases are not known there. |
| Always believe the folder | A wrong `--dir` would put another cluster's records in the place of ours. |
| **Believe it if all brokers agree, and it was last used at this address** | It needs nothing that the releases did not store. Kafka's metadata has the address. |

Brokers that have served also [leave their id in the cluster's folder](E8-brokers-miss-a-loss.md), and any other folder is then refused, even an only broker's.
One case is left: every broker gets the folder of another cluster that had the same addresses, before any has served with these keys. Their inputs are then exactly
those of a change of the secret. They serve that cluster, under its own id, and delete nothing.

## What it cost

The first start after a change waits for all brokers, or for `--without-missing`. A change of both the secret and a broker's address needs `touch adopt`.
A broker on a foreign folder may wait for the others' answer before it exits.

## The test

`ClusterIdChoiceTest`, on the files of both releases.
