"""Prints the results of django.contrib.postgres's searches. libpq's variables name the database."""

import os

import django
from django.conf import settings
from django.contrib.postgres import fields, indexes, search
from django.db import connection, models

settings.configure(
    INSTALLED_APPS=["django.contrib.postgres"],
    DATABASES={
        "default": {
            "ENGINE": "django.db.backends.postgresql",
            "HOST": os.environ["PGHOST"],
            "PORT": os.environ["PGPORT"],
            "NAME": os.environ["PGDATABASE"],
        }
    },
)
django.setup()
NOTE_WORDS = search.SearchVector("note", config="german")


class Depot(models.Model):
    town = models.TextField(db_collation="de-DE-x-icu", db_index=True)
    note = models.TextField()
    docks = fields.ArrayField(models.IntegerField(), default=list)
    details = models.JSONField(default=dict)

    class Meta:
        app_label = "parcels"
        indexes = (
            indexes.GinIndex(NOTE_WORDS, name="by_words"),
            indexes.GinIndex(fields=["town"], opclasses=["gin_trgm_ops"], name="by_trigrams"),
            indexes.GinIndex(fields=["docks", "details"], name="by_contents"),
        )


with connection.schema_editor() as editor:
    editor.create_model(Depot)
Depot.objects.create(town="München", note="Beschädigte Pakete")
Depot.objects.create(town="Köln", docks=[1, 2], details={"cooled": True})
Depot.objects.create(town="aachen")
depots = Depot.objects.annotate(words=NOTE_WORDS)
print(depots.get(words=search.SearchQuery("Paket", config="german", search_type="websearch")).town)
print(depots.get(town__iexact="MÜNCHEN").town)
print(depots.get(town__trigram_similar="Münschen").town)
print(depots.get(docks__overlap=[2, 3]).town)
print(depots.get(details__has_key="cooled").town)
print(depots.order_by("town")[0].town)
constraints = connection.introspection.get_constraints(connection.cursor(), "parcels_depot")
print(constraints["by_contents"]["type"])
