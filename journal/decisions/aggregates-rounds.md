# The cost of a call in a large cluster

## Question for separate machines

Does a call on 18 scorers cost at most 1.5 times one on three, with separate disks and real round trips, and which values and requests does a lost zone then cost? One machine cannot show that:
at 3 ms a round, nine scorers already take 12 of its cores at 20,000/s, and saturation makes the batches larger. So 18 machines of 8 cores ran it, with four callers.
