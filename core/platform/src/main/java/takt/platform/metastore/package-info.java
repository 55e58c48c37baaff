/**
 * A member of the metastore that Takt runs itself: ZooKeeper's server, and the guard that keeps a
 * member with an old or empty disk from undoing what the others confirmed.
 *
 * <p>After every start a member asks the others ({@code Census}). It joins once a majority runs
 * without it, or else once every member has answered, and the one with the longest history then
 * leads. It votes only with a history that it can prove whole. A write that a power loss tore is
 * cut off the end of its log. With any other damage, or a hole, it sets its files aside and copies
 * the leader's. It first waits until another member reaches as far as the damaged files did, and
 * hands over its last writes for that if it can read them.
 *
 * <p>Members compare the digests of their trees twice a second. One that differs from most, or from
 * the leader if most agree on none, stops serving and treats its folder as damaged.
 */
@NullMarked
package takt.platform.metastore;

import org.jspecify.annotations.NullMarked;
