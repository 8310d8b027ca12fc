# Repeating overdue updates at the standby

**Questions that one machine cannot answer.** With hosts on machines of their own, do the routers of a failed or starved host keep 99.9%? What do repetitions
cost past the capacity, against never repeating and against sending everything to both hosts? Do the load generators start on time?
