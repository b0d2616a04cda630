# slow-disks-no-leader: replicas on slow disks held one failed election after another
**State:** fixed

**Found by.** An independent review, with 0.7 s added to each sync.

**How it showed.** Blocks went on until the leader was restarted. Then none came for up to a minute.

**Cause.** A vote is saved four times before the first heartbeat is answered, with two syncs each. The engine's time-out is 0.5 to 1 s whatever the disks do, so each election was overtaken by the next.

**Fix.** While a replica saves a vote, and for four to six times as long afterwards, it begins no election and grants no pre-vote. Real votes are answered as before, so only timing changes.
On a sound disk that is some milliseconds. A longer fixed time-out would have slowed every failover. One sync for each save would only have moved the limit.

**Test.** `replicas_whose_syncs_outlast_the_election_timeout_elect_a_leader_in_few_terms`.
