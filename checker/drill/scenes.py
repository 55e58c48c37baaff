"""Which drills share a cluster, and the faults that go on around them."""

import signal
import time
from typing import Callable, NamedTuple

from . import (access, archives, changes, disks, dry, folders, guards, holds, hot, ingest, limits, links, order,
               pauses, releases, rolling, shadows, stamps, topics)
from .findings import Findings
from .site import Site

Drill = Callable[[Site, Findings], None]


class Scene(NamedTuple):
    """In a `storm` the drills run side by side, and otherwise in turn. `earlier` scenes begin on the last release."""

    drills: tuple[Drill, ...]
    workers: int = 3
    brokers: int = 3
    storm: bool = False
    earlier: bool = False
    own_brokers: bool = False
    object_store: bool = False


SCENES = {
    "topics": Scene((topics.start_latest, topics.read_a_range, topics.export_latest, topics.shared_group,
                     topics.lost_cuts, topics.no_cuts, topics.windows, order.keyed_order), workers=4, storm=True),
    "changes": Scene((changes.dropped_state, changes.rollback, changes.export_after_upgrade, changes.export_after_file,
                      changes.export_into_a_used_sink, changes.rivals_from_one_export), workers=4, storm=True),
    "holds": Scene((holds.outage_in_the_code, holds.model_that_throws, holds.skipped_record), workers=4, storm=True),
    "ingest": Scene((ingest.new_columns, ingest.swapped_columns, ingest.broken_bodies, topics.purged_input,
                     topics.topic_made_anew), workers=4, storm=True),
    "leaders": Scene((changes.two_upgrades, changes.file_set_once, changes.reused_name, ingest.repeat_without_a_key),
                     brokers=1),
    "neighbors": Scene((topics.start_at_a_group, stamps.brokers_clock, stamps.claim_before_rows), brokers=1),
    "shadows": Scene((shadows.records_before_the_live_job,), brokers=1),
    "pauses": Scene((pauses.upgrade_without_a_pause, pauses.pairs_hide_a_failure), workers=6, brokers=1),
    "hot-keys": Scene((hot.split_key_loses_pairs, hot.split_key_changes_members, hot.split_key_before_a_stage),
                      workers=8, brokers=1),
    "dry-run": Scene((dry.commands_in_a_dry_run, dry.throw_in_a_dry_run, dry.faults_in_a_dry_run), workers=8,
                     brokers=1),
    "access": Scene((access.without_the_secret, access.without_a_certificate, access.local_cluster), own_brokers=True),
    "links": Scene((ingest.request_without_a_key, links.source_leader_cut_off, links.sink_leader_cut_off)),
    "reach": Scene((links.worker_without_brokers, links.broker_without_workers, links.fewest_nodes), workers=4),
    "sinks": Scene((disks.sink_loses_old_rows, disks.sink_loses_all, disks.sink_loses_its_end)),
    "disks": Scene((disks.aimed_disks,), workers=8, brokers=1),
    "folders": Scene((folders.foreign_member, folders.empty_metastore, folders.foreign_keys, folders.new_secret),
                     brokers=1),
    "brokers": Scene((guards.refusals, guards.unfit_values, guards.reconnect_elsewhere, guards.passwords,
                      folders.short_list_of_brokers), own_brokers=True),
    "limits": Scene((links.one_sink_away, limits.random_code, releases.unknown_version, limits.crowds,
                     limits.full_disks), brokers=1),
    "bad-code": Scene((limits.code_that_hangs, limits.code_that_hoards, limits.code_that_exits), brokers=1),
    "archives": Scene((archives.damaged_archive, archives.mirrored_input, archives.state_from_the_archive), brokers=1,
                      own_brokers=True, object_store=True),
    # It needs a trim, and none comes for 5 minutes after a drill that has restarted all workers.
    "stale-archive": Scene((archives.archive_behind,), brokers=1, own_brokers=True, object_store=True),
    "take-over": Scene((releases.take_over,), earlier=True),
    "twins-old-leader": Scene((releases.twins_under_an_old_leader,), workers=6, brokers=1, earlier=True),
    "twins-new-leader": Scene((releases.twins_under_a_new_leader,), workers=6, brokers=1, earlier=True),
    "rolling": Scene((rolling.one_node_at_a_time,), workers=4, earlier=True, own_brokers=True, object_store=True),
    "going-back": Scene((rolling.going_back,), workers=4, earlier=True, own_brokers=True, object_store=True),
    "slip-at-upgrade": Scene((folders.empty_metastore_at_upgrade,), brokers=1, earlier=True),
}


def storm(site: Site) -> None:
    """Kills or freezes a worker, a member, a broker and the leading coordinator in turn, until the scene ends."""
    while True:
        for nodes in site.random.sample([site.workers, site.members, site.brokers, site.coordinators], 4):
            time.sleep(site.random.uniform(6, 12))
            node, outage_s = site.random.choice(nodes), site.random.uniform(2, 5)
            if node in site.coordinators:
                node = site.leader() or node
            if site.random.random() < 0.5:
                site.send(signal.SIGSTOP, node)
                time.sleep(outage_s)
                site.send(signal.SIGCONT, node)
            else:
                site.kill(node)
                time.sleep(outage_s)
                site.start(node)
            site.unready([node])
