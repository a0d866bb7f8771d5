# Retries
