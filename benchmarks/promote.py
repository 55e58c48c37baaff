"""The two runs of benchmarks/promote."""

import collections
import csv
import json
import os
import random
import re
import signal
import subprocess
import sys
import time
import urllib.request

TAKT, DIR, MODE, *ARGS = sys.argv[1:]
CLUSTER = DIR + "/cluster"
JAR = DIR + "/job.jar"


def takt(*args):
    return subprocess.run([TAKT, *args], capture_output=True, text=True)


def must(*args):
    done = takt(*args)
    if done.returncode != 0:
        sys.exit(f"takt {' '.join(args)}: {done.stderr}")
    return done.stdout


def status():
    return json.loads(must("status", "--json"))


def jobs():
    return {job["name"]: job for job in status()["jobs"]}


def wait_until(what, condition, seconds=180):
    end = time.time() + seconds
    while not condition():
        if time.time() > end:
            sys.exit(f"FAILED: no {what}\n{must('status')}")
        time.sleep(0.5)


def is_level(shadow):
    now = jobs()
    return shadow in now and now[shadow]["committed_batch"] >= max(0, now["pay"]["committed_batch"] - 10)


def argument(index, usual):
    return int(ARGS[index]) if len(ARGS) > index else usual


def first_batch(said):
    return int(re.search(r"from batch (\d+)", said).group(1))


def outcome(said):
    """Without the notices of a long wait, and the line about the shadow."""
    lines = said.strip().splitlines()
    return next((line for line in lines if line.startswith("pay:")), lines[-1])


def state_bytes():
    with open(CLUSTER + "/secret") as secret:
        headers = {"Authorization": "Bearer " + secret.read().strip()}
    with urllib.request.urlopen(urllib.request.Request(status()["http"] + "/v1/overview", headers=headers)) as answer:
        return sum(worker["state_bytes"] for worker in json.load(answer)["workers"])


def pause():
    cards, rate, fill = argument(0, 1_300_000), argument(1, 5_000), 50_000
    os.environ["TAKT_JAVA_OPTS"] = "-Xmx" + os.environ.get("HEAP", "4g")
    must("cluster", "up", "--dir", CLUSTER, "--workers", "3", "--cores", "1")
    phases = [{"preload": True, "rate": fill}, {"rate": rate, "seconds": 100_000}]
    log = {"seed": 1, "cards": cards, "partitions": 8, "late_share": 0, "invalid_share": 0, "phases": phases}
    source = f"synthetic:{json.dumps(log, separators=(',', ':'))}?paced=true"
    must("submit", "--name", "pay", JAR, "--source", source, "--twin", "off")
    wait_until("first batch", lambda: jobs()["pay"]["committed_batch"] >= 0)
    must("submit", "--name", "pay2", JAR, "--source", source, "--shadow-of", "pay",
         "--option", "release=2", "--option", "words=200")
    wait_until("state", lambda: jobs()["pay2"]["records"] > cards + 20 * rate and is_level("pay2"), 600)
    state = state_bytes()
    began = time.time()
    first = first_batch(takt("promote", "--name", "pay2").stderr)
    took = time.time() - began
    time.sleep(20)
    batches = csv.DictReader(must("read", "--name", "pay", "--batches", "--from-batch", str(first)).splitlines())
    # A batch's first record was due when its interval began.
    times = [(int(one["closed_at_ms"]) - 100, int(one["committed_at_ms"])) for one in batches]
    late = [(due, done) for due, done in times if done - due >= 400]
    span = late[-1][1] - late[0][0] - 400 if late else 0
    print(f"with {state / 1e9:.2f} GB of state in both jobs, the command took {took:.1f} s;"
          f" the worst row took {max(done - due for due, done in times)} ms;"
          f" {len(late)} batches were late, over {span} ms")


def leaders(nodes):
    """The metastore has a leader too."""
    return [node for node in nodes if node["leader"] and node["id"].startswith("coordinator")]


def strike(chance, nodes):
    """Kills one or two nodes of different roles."""
    roles = {
        "worker": [node for node in nodes if node["id"].startswith("worker")],
        "leader": leaders(nodes),
        "metastore": [node for node in nodes if node["id"].startswith("meta")],
        "broker": [node for node in nodes if node["id"].startswith("kafka")],
    }
    chosen = chance.choice([["worker"], ["leader"], ["worker", "leader"], ["metastore", "worker"], ["broker", "leader"]])
    victims = [chance.choice(roles[role]) for role in chosen if roles[role]]
    for victim in victims:
        os.kill(victim["pid"], signal.SIGKILL)
    return [victim["id"] for victim in victims]


def await_pause(shadow, promoting, nodes):
    """Returns once the leader has logged that it pauses the live job."""
    leader = leaders(nodes)[0]["id"]
    with open(f"{CLUSTER}/{leader}/node.log") as log:
        log.seek(0, os.SEEK_END)
        while promoting.poll() is None and f"its shadow {shadow}" not in log.read():
            time.sleep(0.005)


def consume(brokers, topic, form):
    args = ["kcat", "-b", brokers, "-C", "-e", "-q", "-t", topic, "-f", form + "\n"]
    return subprocess.run(args, capture_output=True, text=True, check=True).stdout.splitlines()


def check(brokers, first_batches):
    """Each payment has one row, made by the release whose turn it was, with all earlier payments in its state."""
    payments = {}
    for line in consume(brokers, "payments", "%p %o %s"):
        partition, offset, text = line.split(" ", 2)
        payments[int(partition), int(offset)] = json.loads(text)
    rows = [json.loads(line) for line in consume(brokers, "scores", "%s")]
    rows.sort(key=lambda row: (row["batch"], row["partition"], row["offset"]))
    answers = collections.Counter((row["partition"], row["offset"]) for row in rows)
    unanswered = len(payments.keys() - answers.keys())
    repeated = sum(1 for count in answers.values() if count > 1)
    counts, sums, wrong = collections.Counter(), collections.Counter(), 0
    for row in rows:
        payment = payments[row["partition"], row["offset"]]
        card = payment["card"]
        counts[card] += 1
        sums[card] += payment["amount_cents"]
        release = 1 + sum(1 for first in first_batches if first <= row["batch"])
        right = payment["txn_id"], release, counts[card], release * sums[card]
        wrong += (row["txn_id"], row["release"], row["count"], row["sum"]) != right
    print(f"{len(payments)} payments: {unanswered} unanswered, {repeated} answered twice, {wrong} answered wrongly")
    if unanswered or repeated or wrong:
        sys.exit("FAILED")


def faults():
    rounds, rate, seed = argument(0, 6), argument(1, 5_000), argument(2, int(time.time()))
    chance = random.Random(seed)
    up = ["cluster", "up", "--dir", CLUSTER, "--workers", "3", "--cores", "1", "--kafka", "3"]
    must(*up)
    brokers = status()["kafka"]
    topic = f"kafka://{brokers}/payments?format=json&partitions=4"
    must("submit", "--name", "pay", JAR, "--source", topic, "--sink", f"kafka://{brokers}/scores?format=json")
    with open(DIR + "/load.json", "w") as profile:
        phases = [{"seconds": 120 * rounds, "rate": rate}]
        json.dump({"seed": seed, "partitions": 4, "cards": 50_000, "invalid_share": 0, "phases": phases}, profile)
    load = subprocess.Popen([TAKT, "load", DIR + "/load.json", topic], stderr=subprocess.DEVNULL)
    first_batches = []
    try:
        wait_until("first batch", lambda: jobs()["pay"]["records"] > 0)
        for release in range(2, rounds + 2):
            shadow = f"pay{release}"
            must("submit", "--name", shadow, JAR, "--source", topic, "--shadow-of", "pay", "--option", f"release={release}")
            wait_until("level shadow", lambda: is_level(shadow))
            nodes = status()["nodes"]
            promoting = subprocess.Popen([TAKT, "promote", "--name", shadow], stderr=subprocess.PIPE, text=True)
            aimed = release % 4 != 1
            if aimed:
                await_pause(shadow, promoting, nodes)
            delay = chance.uniform(0, 0.6 if aimed else 6)
            time.sleep(delay)
            victims = strike(chance, nodes)
            time.sleep(chance.uniform(0.5, 3))
            must(*up)
            said = promoting.communicate()[1]
            print(f"{shadow}: killed {victims} {delay:.2f} s into the {'pause' if aimed else 'command'}: {outcome(said)}", flush=True)
            if promoting.returncode != 0:
                said = takt("promote", "--name", shadow).stderr
                print(f"{shadow}: again: {outcome(said)}", flush=True)
            first_batches.append(first_batch(said))
        if load.poll() is not None:
            sys.exit("FAILED: the load has ended early")
    finally:
        load.terminate()
        load.wait()
    ended = time.time() * 1000 + 2000
    time.sleep(2)

    def has_read_all():
        last = must("read", "--name", "pay", "--batches", "--from-batch", str(jobs()["pay"]["committed_batch"]))
        return int(last.splitlines()[-1].split(",")[3]) > ended

    wait_until("catch-up", has_read_all)
    must("stop", "--name", "pay")
    print(f"seed {seed}")
    check(brokers, first_batches)


{"pause": pause, "faults": faults}[MODE]()
