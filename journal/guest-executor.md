# Scheduling guests' tasks

tokio's scheduler woke a second thread whenever two tasks were ready. The guests' tasks now run on as few threads as keep their wait short,
and hosts and log servers poll briefly before they sleep. A serial flush fell from 0.65 to 0.48 ms.
