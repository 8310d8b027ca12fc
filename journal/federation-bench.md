# 100,000 separate hosts

**Questions that one machine cannot answer.** A machine holds 7,000 hosts with real provers, and their own CPU time then hides the servers'. Do three replicas of 4 cores
carry a first start and a restart of 100,000 hosts? What does a host cost its relays at that size, and so how many relays does a federation need?
