# zone-1: a silent zone fails requests, and its return leaves values missing

## Question for separate machines

Which causes make values missing when a zone falls silent and returns empty, and do requests still fail? One machine cannot tell, since its nodes take each other's cores just then. Nine machines of 8 cores at 40,000/s have three scorers a zone, and the load per node of the 18.
