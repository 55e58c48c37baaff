# What the fixes after c9991584 cost
