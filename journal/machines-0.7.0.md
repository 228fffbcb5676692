# 0.7.0 on separate machines

## The questions, written before any machine was borrowed

One machine of 32 cores can answer none of these, since 40 hosts' guests fill it.

1. **How near is the large farm to 30 s, with a year of releases in the store, and jobs and commits running?** [Its densest hosts decided it before](whole-wait.md#a-fifth-of-the-large-farm), and a twentieth of the farm has such hosts
   in every site. So 50 machines answer it, unless it comes near the target.
2. **What is the whole wait of a next release on 400 hosts, beside 7247799c?** The builds have [never taken turns at that size](where-the-time-goes-2.md), and [on 100 hosts](where-the-time-goes-3.md) the machines grew slower between the turns.
   This time they alternate, release by release. It needs 200 machines.
3. **Do 1,000 nodes keep the 2 s while a tenth of them and an origin die?** They have only run [without failures](whole-wait.md#1000-nodes), and then three reads were late. The same 200 machines answer it.
