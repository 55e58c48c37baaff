# Where the time goes on 600 machines

## The questions

The main job has not run at its full size since frames go by range and pairs exist. [On 248 machines](pairs-on-248-machines.md) we knew which worker a late batch was blamed on, but not how its time divided.

1. **Where does a batch's time go,** phase by phase, in the typical batch and in the slowest 1%? How far is that from the bare traffic on the same machines?
2. **What do the machines do meanwhile, and why are the last ones last,** cold and warm?
3. **Do hedged pairs beat twins at this size,** calm and under faults?
